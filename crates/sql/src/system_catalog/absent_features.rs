//! The relations of unsupported features. They are empty, and exist because clients join them.

use super::SystemRelation;
use super::definition::define_relation;

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_auth_members" 1261 {
        roleid: Oid, member: Oid, grantor: Oid, admin_option: Bool,
    }),
    define_relation!(System "pg_foreign_table" 3118 {
        ftrelid: Oid, ftserver: Oid, ftoptions: [Text],
    }),
    define_relation!(System "pg_inherits" 2611 {
        inhrelid: Oid, inhparent: Oid, inhseqno: Int4, inhdetachpending: Bool,
    }),
    define_relation!(System "pg_matviews" 12038 {
        schemaname: Name, matviewname: Name, matviewowner: Name, tablespace: Name, hasindexes: Bool,
        ispopulated: Bool, definition: Text,
    }),
    define_relation!(System "pg_partitioned_table" 3350 {
        partrelid: Oid, partstrat: Char, partnatts: Int2, partdefid: Oid, partattrs: Int2Vector,
        partclass: OidVector, partcollation: OidVector, partexprs: Text,
    }),
    define_relation!(System "pg_policy" 3256 {
        oid: Oid, polname: Name, polrelid: Oid, polcmd: Char, polpermissive: Bool, polroles: [Oid],
        polqual: Text, polwithcheck: Text,
    }),
    define_relation!(System "pg_publication" 6104 {
        oid: Oid, pubname: Name, pubowner: Oid, puballtables: Bool, pubinsert: Bool,
        pubupdate: Bool, pubdelete: Bool, pubtruncate: Bool, pubviaroot: Bool,
    }),
    define_relation!(System "pg_publication_namespace" 6237 {
        oid: Oid, pnpubid: Oid, pnnspid: Oid,
    }),
    define_relation!(System "pg_publication_rel" 6106 {
        oid: Oid, prpubid: Oid, prrelid: Oid, prqual: Text, prattrs: Int2Vector,
    }),
    define_relation!(System "pg_range" 3541 {
        rngtypid: Oid, rngsubtype: Oid, rngmultitypid: Oid, rngcollation: Oid, rngsubopc: Oid,
        rngcanonical: Regproc, rngsubdiff: Regproc,
    }),
    define_relation!(System "pg_statistic_ext" 3381 {
        oid: Oid, stxrelid: Oid, stxname: Name, stxnamespace: Oid, stxowner: Oid,
        stxstattarget: Int4, stxkeys: Int2Vector, stxkind: [Char], stxexprs: Text,
    }),
];
