//! The extensions that `CREATE EXTENSION` accepts, and the functions that they add.

use celldb_sql_catalog::Catalog;
use celldb_sql_types::Type::{Bytea, Int4, Text, Uuid};
use celldb_sql_types::Volatility::{self, Immutable, Volatile};
use celldb_sql_types::{
    BYTES_PER_STEP, Context, Cost, SqlError, SqlResult, Type, Value, compute_similarity,
    count_steps, resolve_function, run_with_cost, sql_error,
};
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Sha224, Sha256, Sha384, Sha512};

use super::session::{NO_ARGUMENTS, SessionFunction};
use super::unaccent::remove_accents;
use super::uuid_generation::{generate_from_name, generate_from_time, get_namespace};
use super::{Body, Builtin, Callee, CatalogBody};

pub struct ExtensionDefinition {
    pub name: &'static str,
    pub version: &'static str,
    pub functions: &'static [SessionFunction],
    /// The starts of the names of PostgreSQL's other functions, whose calls are 0A000.
    unsupported_prefixes: &'static [&'static str],
}

impl ExtensionDefinition {
    pub fn has_function(&self, name: &str) -> bool {
        self.functions.iter().any(|function| function.builtin.name == name)
            || self.unsupported_prefixes.iter().any(|prefix| name.starts_with(prefix))
    }
}

const fn define(
    name: &'static str,
    signatures: &'static [&'static [Type]],
    result_type: Type,
    volatility: Volatility,
    body: CatalogBody,
) -> SessionFunction {
    let builtin = Builtin { name, volatility, is_strict: true, body: Body::Catalog(body) };
    SessionFunction { builtin, signatures, result_type }
}

static EXTENSIONS: &[ExtensionDefinition] = &[
    ExtensionDefinition {
        name: "pgcrypto",
        version: "1.3",
        functions: &[
            define("gen_random_uuid", NO_ARGUMENTS, Uuid, Volatile, generate_uuid),
            define("gen_random_bytes", &[&[Int4]], Bytea, Volatile, generate_bytes),
            define("digest", &[&[Text, Text], &[Bytea, Text]], Bytea, Immutable, compute_digest),
            define(
                "hmac",
                &[&[Text, Text, Text], &[Bytea, Bytea, Text]],
                Bytea,
                Immutable,
                compute_hmac,
            ),
        ],
        unsupported_prefixes: &[
            "armor", "crypt", "dearmor", "decrypt", "encrypt", "gen_salt", "pgp_",
        ],
    },
    ExtensionDefinition {
        name: "uuid-ossp",
        version: "1.1",
        functions: &[
            define("uuid_generate_v4", NO_ARGUMENTS, Uuid, Volatile, generate_uuid),
            define("uuid_generate_v1", NO_ARGUMENTS, Uuid, Volatile, generate_from_time),
            define("uuid_generate_v1mc", NO_ARGUMENTS, Uuid, Volatile, generate_from_time),
            define("uuid_generate_v3", &[&[Uuid, Text]], Uuid, Immutable, generate_from_name),
            define("uuid_generate_v5", &[&[Uuid, Text]], Uuid, Immutable, generate_from_name),
            define("uuid_ns_dns", NO_ARGUMENTS, Uuid, Immutable, get_namespace),
            define("uuid_ns_oid", NO_ARGUMENTS, Uuid, Immutable, get_namespace),
            define("uuid_ns_url", NO_ARGUMENTS, Uuid, Immutable, get_namespace),
            define("uuid_ns_x500", NO_ARGUMENTS, Uuid, Immutable, get_namespace),
            define("uuid_nil", NO_ARGUMENTS, Uuid, Immutable, |_, _, _, _| {
                Ok(Value::Uuid([0; 16]))
            }),
        ],
        unsupported_prefixes: &[],
    },
    ExtensionDefinition {
        name: "unaccent",
        version: "1.1",
        functions: &[define(
            "unaccent",
            &[&[Text], &[Text, Text]],
            Text,
            Volatility::Stable,
            remove_accents,
        )],
        unsupported_prefixes: &[],
    },
    ExtensionDefinition {
        name: "pg_trgm",
        version: "1.6",
        functions: &[define(
            "similarity",
            &[&[Text, Text]],
            Type::Float4,
            Immutable,
            |_, arguments, _, context| {
                let [left, right] =
                    [0, 1].map(|index| arguments[index].as_str().unwrap_or_default());
                compute_similarity(left, right, context.get_case_mapping()).map(Value::Float4)
            },
        )],
        unsupported_prefixes: &[
            "set_limit",
            "show_limit",
            "show_trgm",
            "strict_word_similarity",
            "word_similarity",
        ],
    },
    ExtensionDefinition {
        name: crate::STATEMENT_STATISTICS,
        version: "1.10",
        functions: &[],
        unsupported_prefixes: &[],
    },
    ExtensionDefinition {
        name: "citext",
        version: "1.6",
        functions: &[],
        unsupported_prefixes: &[],
    },
    ExtensionDefinition {
        name: "btree_gin",
        version: "1.3",
        functions: &[],
        unsupported_prefixes: &[],
    },
    ExtensionDefinition {
        name: "btree_gist",
        version: "1.7",
        functions: &[],
        unsupported_prefixes: &[],
    },
];

pub fn list_extensions() -> &'static [ExtensionDefinition] {
    EXTENSIONS
}

pub fn find_extension(name: &str) -> Option<&'static ExtensionDefinition> {
    EXTENSIONS.iter().find(|extension| extension.name == name)
}

fn generate_uuid(_: &Callee, _: &[Value], _: &Catalog, context: &dyn Context) -> SqlResult<Value> {
    resolve_function("gen_random_uuid", &[])?.function.call(&[], context)
}

fn generate_bytes(
    _: &Callee,
    arguments: &[Value],
    _: &Catalog,
    context: &dyn Context,
) -> SqlResult<Value> {
    let [Value::Int(length @ 1..=1024)] = *arguments else {
        return Err(sql_error!(
            EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
            "the length must be between 1 and 1024"
        ));
    };
    let mut bytes = vec![0; length as usize];
    context.fill_random_bytes(&mut bytes);
    Ok(Value::Bytea(bytes))
}

fn get_bytes(value: &Value) -> &[u8] {
    match value {
        Value::Bytea(bytes) => bytes,
        _ => value.as_str().unwrap_or_default().as_bytes(),
    }
}

fn get_algorithm(arguments: &[Value]) -> String {
    arguments.last().and_then(Value::as_str).unwrap_or_default().to_ascii_lowercase()
}

fn create_algorithm_error(callee: &Callee, algorithm: &str) -> SqlError {
    SqlError::unsupported(format!("the algorithm \"{algorithm}\" of {}", callee.get_name()))
}

fn compute_digest(
    callee: &Callee,
    arguments: &[Value],
    _: &Catalog,
    context: &dyn Context,
) -> SqlResult<Value> {
    let algorithm = get_algorithm(arguments);
    if !matches!(&*algorithm, "md5" | "sha224" | "sha256" | "sha384" | "sha512") {
        return Err(create_algorithm_error(callee, &algorithm));
    }
    let data = Value::Bytea(get_bytes(&arguments[0]).to_vec());
    match resolve_function(&algorithm, &[Bytea])?.function.call(&[data], context)? {
        digits @ Value::Text(_) => resolve_function("decode", &[Text, Text])?
            .function
            .call(&[digits, "hex".into()], context),
        digest => Ok(digest),
    }
}

fn compute_hmac(
    callee: &Callee,
    arguments: &[Value],
    _: &Catalog,
    _: &dyn Context,
) -> SqlResult<Value> {
    fn authenticate<M: Mac + KeyInit + Send>(arguments: &[Value]) -> SqlResult<Value> {
        let key = get_bytes(&arguments[1]);
        let mut mac = run_with_cost(Cost::of_bytes(key.len()), || M::new_from_slice(key))
            .map_err(SqlError::internal)?;
        for chunk in get_bytes(&arguments[0]).chunks(1 << 16) {
            count_steps(chunk.len() / BYTES_PER_STEP)?;
            mac.update(chunk);
        }
        Ok(Value::Bytea(mac.finalize().into_bytes().to_vec()))
    }
    match &*get_algorithm(arguments) {
        "sha224" => authenticate::<Hmac<Sha224>>(arguments),
        "sha256" => authenticate::<Hmac<Sha256>>(arguments),
        "sha384" => authenticate::<Hmac<Sha384>>(arguments),
        "sha512" => authenticate::<Hmac<Sha512>>(arguments),
        algorithm => Err(create_algorithm_error(callee, algorithm)),
    }
}
