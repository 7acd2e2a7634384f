//! The relations of unsupported features. They are empty, and exist because clients join them.
//! PostgreSQL also lists its built-in objects in some, such as `pg_cast`.

use super::SystemRelation;
use super::definition::define_relation;

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_foreign_table" 3118 {
        ftrelid: Oid, ftserver: Oid, ftoptions: [Text],
    }),
    define_relation!(System "pg_statistic_ext" 3381 {
        oid: Oid, stxrelid: Oid, stxname: Name, stxnamespace: Oid, stxowner: Oid,
        stxstattarget: Int4, stxkeys: Int2Vector, stxkind: [Char], stxexprs: Text,
    }),
    define_relation!(System "pg_amop" 2602 {
        oid: Oid, amopfamily: Oid, amoplefttype: Oid, amoprighttype: Oid, amopstrategy: Int2,
        amoppurpose: Char, amopopr: Oid, amopmethod: Oid, amopsortfamily: Oid,
    }),
    define_relation!(System "pg_amproc" 2603 {
        oid: Oid, amprocfamily: Oid, amproclefttype: Oid, amprocrighttype: Oid, amprocnum: Int2,
        amproc: Regproc,
    }),
    define_relation!(System "pg_cast" 2605 {
        oid: Oid, castsource: Oid, casttarget: Oid, castfunc: Oid, castcontext: Char,
        castmethod: Char,
    }),
    define_relation!(System "pg_conversion" 2607 {
        oid: Oid, conname: Name, connamespace: Oid, conowner: Oid, conforencoding: Int4,
        contoencoding: Int4, conproc: Regproc, condefault: Bool,
    }),
    define_relation!(System "pg_event_trigger" 3466 {
        oid: Oid, evtname: Name, evtevent: Name, evtowner: Oid, evtfoid: Oid, evtenabled: Char,
        evttags: [Text],
    }),
    define_relation!(System "pg_foreign_data_wrapper" 2328 {
        oid: Oid, fdwname: Name, fdwowner: Oid, fdwhandler: Oid, fdwvalidator: Oid, fdwacl: [Text],
        fdwoptions: [Text],
    }),
    define_relation!(System "pg_foreign_server" 1417 {
        oid: Oid, srvname: Name, srvowner: Oid, srvfdw: Oid, srvtype: Text, srvversion: Text,
        srvacl: [Text], srvoptions: [Text],
    }),
    define_relation!(System "pg_init_privs" 3394 {
        objoid: Oid, classoid: Oid, objsubid: Int4, privtype: Char, initprivs: [Text],
    }),
    define_relation!(System "pg_largeobject_metadata" 2995 {
        oid: Oid, lomowner: Oid, lomacl: [Text],
    }),
    define_relation!(System "pg_operator" 2617 {
        oid: Oid, oprname: Name, oprnamespace: Oid, oprowner: Oid, oprkind: Char, oprcanmerge: Bool,
        oprcanhash: Bool, oprleft: Oid, oprright: Oid, oprresult: Oid, oprcom: Oid, oprnegate: Oid,
        oprcode: Regproc, oprrest: Regproc, oprjoin: Regproc,
    }),
    define_relation!(System "pg_opfamily" 2753 {
        oid: Oid, opfmethod: Oid, opfname: Name, opfnamespace: Oid, opfowner: Oid,
    }),
    define_relation!(System "pg_shseclabel" 3592 {
        objoid: Oid, classoid: Oid, provider: Text, label: Text,
    }),
    define_relation!(System "pg_shdescription" 2396 {
        objoid: Oid, classoid: Oid, description: Text,
    }),
    define_relation!(System "pg_seclabels" 12099 {
        objoid: Oid, classoid: Oid, objsubid: Int4, objtype: Text, objnamespace: Oid, objname: Text,
        provider: Text, label: Text,
    }),
    define_relation!(System "pg_subscription" 6100 {
        oid: Oid, subdbid: Oid, subskiplsn: Text, subname: Name, subowner: Oid, subenabled: Bool,
        subbinary: Bool, substream: Bool, subtwophasestate: Char, subdisableonerr: Bool,
        subconninfo: Text, subslotname: Name, subsynccommit: Text, subpublications: [Text],
    }),
    define_relation!(System "pg_transform" 3576 {
        oid: Oid, trftype: Oid, trflang: Oid, trffromsql: Regproc, trftosql: Regproc,
    }),
    define_relation!(System "pg_ts_config" 3602 {
        oid: Oid, cfgname: Name, cfgnamespace: Oid, cfgowner: Oid, cfgparser: Oid,
    }),
    define_relation!(System "pg_ts_dict" 3600 {
        oid: Oid, dictname: Name, dictnamespace: Oid, dictowner: Oid, dicttemplate: Oid,
        dictinitoption: Text,
    }),
    define_relation!(System "pg_ts_parser" 3601 {
        oid: Oid, prsname: Name, prsnamespace: Oid, prsstart: Regproc, prstoken: Regproc,
        prsend: Regproc, prsheadline: Regproc, prslextype: Regproc,
    }),
    define_relation!(System "pg_ts_template" 3764 {
        oid: Oid, tmplname: Name, tmplnamespace: Oid, tmplinit: Regproc, tmpllexize: Regproc,
    }),
];
