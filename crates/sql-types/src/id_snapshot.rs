//! The `pg_snapshot` type: the ids of the transactions that a snapshot does not see. A value is its text.

use std::fmt;

use crate::codec::binary::Reader;
use crate::function::registry::Registry;
use crate::{Implementation, SqlError, SqlResult, Type, Value, count_infallible_steps};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdSnapshot {
    /// All lower ids have ended.
    pub min_id: i64,
    /// No id from this one on has ended.
    pub end_id: i64,
    /// The ids in between that have not ended, in ascending order.
    pub open_ids: Vec<i64>,
}

impl IdSnapshot {
    fn new(min_id: i64, end_id: i64, mut open_ids: Vec<i64>) -> Option<Self> {
        open_ids.dedup();
        let is_valid = (1..=end_id).contains(&min_id)
            && open_ids.is_sorted()
            && open_ids.iter().all(|id| (min_id..end_id).contains(id));
        is_valid.then_some(Self { min_id, end_id, open_ids })
    }

    pub(crate) fn parse(input: &str) -> SqlResult<Self> {
        let parse_parts = || {
            let (min_id, rest) = input.split_once(':')?;
            let (end_id, list) = rest.split_once(':')?;
            let ids = list.split_terminator(',').inspect(|_| count_infallible_steps(1));
            let ids = ids.map(|id| id.parse().ok());
            Self::new(min_id.parse().ok()?, end_id.parse().ok()?, ids.collect::<Option<_>>()?)
        };
        parse_parts().ok_or_else(|| SqlError::invalid_input(Type::PgSnapshot, input))
    }

    pub(crate) fn read_binary(reader: &mut Reader) -> SqlResult<Option<Self>> {
        let (count, min_id, end_id) = (reader.read_i32()?, reader.read_i64()?, reader.read_i64()?);
        let open_ids = (0..count).map(|_| reader.read_i64()).collect::<SqlResult<_>>()?;
        Ok(Self::new(min_id, end_id, open_ids).filter(|_| count >= 0))
    }

    pub(crate) fn write_binary(&self, output: &mut Vec<u8>) {
        output.extend((self.open_ids.len() as u32).to_be_bytes());
        let ids = [&self.min_id, &self.end_id].into_iter().chain(&self.open_ids);
        output.extend(ids.flat_map(|id| id.to_be_bytes()));
    }

    /// Returns `None` if that argument is null.
    fn from_last_argument(arguments: &[Value]) -> SqlResult<Option<Self>> {
        arguments.last().and_then(Value::as_str).map(Self::parse).transpose()
    }
}

impl fmt::Display for IdSnapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let open_ids = Vec::from_iter(self.open_ids.iter().map(i64::to_string));
        write!(formatter, "{}:{}:{}", self.min_id, self.end_id, open_ids.join(","))
    }
}

pub(crate) fn register_functions(registry: &mut Registry) {
    use Implementation::{Scalar, Set};
    use Type::{Bool, PgSnapshot, Xid8};
    let get_min_id = Scalar(|arguments, _| {
        Ok(IdSnapshot::from_last_argument(arguments)?
            .map_or(Value::Null, |snapshot| Value::Int(snapshot.min_id)))
    });
    let get_end_id = Scalar(|arguments, _| {
        Ok(IdSnapshot::from_last_argument(arguments)?
            .map_or(Value::Null, |snapshot| Value::Int(snapshot.end_id)))
    });
    let is_visible = Scalar(|arguments, _| {
        let Some(IdSnapshot { end_id, open_ids, .. }) = IdSnapshot::from_last_argument(arguments)?
        else {
            return Ok(Value::Null);
        };
        let is_visible = |id| Value::Bool(id < end_id && open_ids.binary_search(&id).is_err());
        Ok(arguments[0].as_int().map_or(Value::Null, is_visible))
    });
    let list_open_ids = Set {
        function: |arguments, _| {
            let snapshot = IdSnapshot::from_last_argument(arguments)?;
            let ids = snapshot.into_iter().flat_map(|snapshot| snapshot.open_ids);
            Ok(Box::new(ids.map(|id| Ok(vec![Value::Int(id)]))))
        },
        columns: &[],
    };
    registry.add("pg_snapshot_xmin", &[PgSnapshot], Xid8, get_min_id);
    registry.add("pg_snapshot_xmax", &[PgSnapshot], Xid8, get_end_id);
    registry.add("pg_snapshot_xip", &[PgSnapshot], Xid8, list_open_ids);
    registry.add("pg_visible_in_snapshot", &[Xid8, PgSnapshot], Bool, is_visible);
}
