//! `CREATE SEQUENCE`, `ALTER SEQUENCE`, and the sequences of serial and identity columns.

use std::mem::discriminant;

use celldb_sql_catalog::{MAX_SEQUENCE_COUNT, Object, Oid, Sequence, SequenceOwner};
use celldb_sql_parser::ast::{QualifiedName, SequenceOption};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use super::SchemaEditor;
use super::column::resolve_column;
use crate::state::SequenceChange;

impl SchemaEditor<'_> {
    pub(super) fn get_sequence(&self, id: Oid) -> SqlResult<&Sequence> {
        let sequence = self.catalog.find_sequence(id);
        sequence
            .ok_or_else(|| SqlError::internal(format!("the catalog has no sequence with id {id}")))
    }

    pub(super) fn create_sequence(
        &mut self,
        name: &QualifiedName,
        options: &[SequenceOption],
        if_not_exists: bool,
    ) -> SqlResult<()> {
        let name = self.qualify_new_name(name)?;
        if self.should_create_relation(&name, if_not_exists)? {
            self.define_sequence(name, Type::Int8, None, options)?;
        }
        Ok(())
    }

    pub(super) fn create_owned_sequence(
        &mut self,
        owner: SequenceOwner,
        options: &[SequenceOption],
    ) -> SqlResult<Oid> {
        let table = self.get_table(owner.table_id)?;
        let column = table.get_column(owner.column_id)?;
        let (mut name, mut other_options) = (None, Vec::new());
        for option in options {
            match option {
                SequenceOption::Name(explicit_name) => {
                    name = Some(explicit_name.name.clone());
                }
                SequenceOption::Type(_) | SequenceOption::OwnedBy(_) => {
                    return Err(create_option_error());
                }
                _ => other_options.push(option.clone()),
            }
        }
        let name = name.unwrap_or_else(|| self.generate_name(table, &[&column.name], "seq"));
        let name = self.catalog.qualify_name(table.id, &name);
        self.check_relation_name(&name)?;
        self.define_sequence(name, column.data_type, Some(owner), &other_options)
    }

    fn define_sequence(
        &mut self,
        name: QualifiedName,
        data_type: Type,
        owner: Option<SequenceOwner>,
        options: &[SequenceOption],
    ) -> SqlResult<Oid> {
        if self.catalog.get_sequence_count() >= MAX_SEQUENCE_COUNT {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "a database can have at most {MAX_SEQUENCE_COUNT} sequences"
            ));
        }
        let id = self.edit_catalog().allocate_member_id(&name)?;
        self.host.clear_session_sequence_value(id);
        let mut sequence = Sequence {
            id,
            name: name.name,
            state_id: id,
            data_type,
            start: 1,
            increment: 1,
            minimum: 1,
            maximum: get_type_range(data_type)?.1,
            cache_size: 1,
            is_cyclic: false,
            owner,
            comment: None,
        };
        // The default bounds and start depend on the type and the direction.
        let defaults = [SequenceOption::Minimum(None), SequenceOption::Maximum(None)];
        let is_missing = |default: &&SequenceOption| !has_option(options, default);
        self.apply_options(
            &mut sequence,
            options.iter().chain(defaults.iter().filter(is_missing)),
        )?;
        if !has_option(options, &SequenceOption::Start(0)) {
            sequence.start =
                if sequence.increment > 0 { sequence.minimum } else { sequence.maximum };
        }
        let next_value = find_restart(&sequence, options).unwrap_or(sequence.start);
        self.restart_sequence(sequence, next_value).map(|()| id)
    }

    pub(super) fn alter_sequence(&mut self, id: Oid, options: &[SequenceOption]) -> SqlResult<()> {
        let mut sequence = self.get_sequence(id)?.clone();
        self.apply_options(&mut sequence, options.iter())?;
        match find_restart(&sequence, options) {
            Some(next_value) => self.restart_sequence(sequence, next_value),
            None => self.update_sequence(sequence),
        }
    }

    pub(super) fn set_sequence_type(&mut self, id: Oid, data_type: Type) -> SqlResult<()> {
        let mut sequence = self.get_sequence(id)?.clone();
        change_type(&mut sequence, data_type)?;
        self.update_sequence(sequence)
    }

    /// Stores `sequence` with its existing state. Other sessions keep calling `nextval` until the
    /// commit, so a copy of the position would repeat their values.
    fn update_sequence(&mut self, sequence: Sequence) -> SqlResult<()> {
        let (last_value, _) = self.host.get_sequence_state(&sequence)?;
        check_sequence(&sequence, last_value)?;
        let old = self.get_sequence(sequence.id)?;
        let get_rule = |sequence: &Sequence| {
            (
                sequence.increment,
                sequence.minimum,
                sequence.maximum,
                sequence.cache_size,
                sequence.is_cyclic,
            )
        };
        if get_rule(old) != get_rule(&sequence) {
            let is_reversed =
                sequence.is_cyclic || old.increment.signum() != sequence.increment.signum();
            let change =
                if is_reversed { SequenceChange::Reversed } else { SequenceChange::Altered };
            self.state.record_sequence_change(&sequence, change);
        }
        self.edit_catalog().put_object(Object::Sequence(sequence));
        Ok(())
    }

    /// Stores `sequence` with a new state, which a rollback discards.
    pub(super) fn restart_sequence(
        &mut self,
        mut sequence: Sequence,
        next_value: i64,
    ) -> SqlResult<()> {
        check_sequence(&sequence, next_value)?;
        sequence.state_id = self.edit_catalog().allocate_id()?;
        self.host.set_sequence(&sequence, next_value, false)?;
        self.state.record_sequence_change(&sequence, SequenceChange::Restarted);
        self.edit_catalog().put_object(Object::Sequence(sequence));
        Ok(())
    }

    fn apply_options<'a>(
        &self,
        sequence: &mut Sequence,
        options: impl Iterator<Item = &'a SequenceOption>,
    ) -> SqlResult<()> {
        let mut options: Vec<_> = options.cloned().collect();
        if (0..options.len()).any(|index| has_option(&options[..index], &options[index])) {
            return Err(create_option_error());
        }
        options.sort_by_key(|option| {
            !matches!(option, SequenceOption::Type(_) | SequenceOption::Increment(_))
        });
        for option in options {
            let (type_minimum, type_maximum) = get_type_range(sequence.data_type)?;
            let is_ascending = sequence.increment > 0;
            match option {
                SequenceOption::Type(name) => {
                    change_type(sequence, self.catalog.resolve_type(&name)?.0)?
                }
                SequenceOption::Increment(increment) => sequence.increment = increment,
                SequenceOption::Minimum(minimum) => {
                    sequence.minimum =
                        minimum.unwrap_or(if is_ascending { 1 } else { type_minimum });
                }
                SequenceOption::Maximum(maximum) => {
                    sequence.maximum =
                        maximum.unwrap_or(if is_ascending { type_maximum } else { -1 });
                }
                SequenceOption::Start(start) => sequence.start = start,
                SequenceOption::Restart(_) => {}
                SequenceOption::Cache(cache_size) => sequence.cache_size = cache_size,
                SequenceOption::Cycle(is_cyclic) => sequence.is_cyclic = is_cyclic,
                SequenceOption::OwnedBy(column) => self.set_owner(sequence, column)?,
                SequenceOption::Name(_) => return Err(create_option_error()),
            }
        }
        Ok(())
    }

    fn set_owner(
        &self,
        sequence: &mut Sequence,
        column: Option<(QualifiedName, String)>,
    ) -> SqlResult<()> {
        if sequence.is_identity() {
            return Err(SqlError::unsupported("changing the owner of an identity sequence"));
        }
        sequence.owner = None;
        if let Some((table_name, column_name)) = column {
            let table = self.resolve_table(&table_name)?;
            if self.catalog.get_schema_name(table.id) != self.catalog.get_schema_name(sequence.id) {
                return Err(sql_error!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "sequence must be in same schema as table it is linked to"
                ));
            }
            let column_id = resolve_column(table, &column_name)?.id;
            sequence.owner =
                Some(SequenceOwner { table_id: table.id, column_id, is_identity: false });
        }
        Ok(())
    }
}

fn has_option(options: &[SequenceOption], example: &SequenceOption) -> bool {
    options.iter().any(|option| discriminant(option) == discriminant(example))
}

fn create_option_error() -> SqlError {
    sql_error!(SYNTAX_ERROR, "conflicting or redundant sequence options")
}

fn find_restart(sequence: &Sequence, options: &[SequenceOption]) -> Option<i64> {
    options.iter().find_map(|option| match option {
        SequenceOption::Restart(value) => Some(value.unwrap_or(sequence.start)),
        _ => None,
    })
}

fn get_type_range(data_type: Type) -> SqlResult<(i64, i64)> {
    match data_type {
        Type::Int2 => Ok((i16::MIN.into(), i16::MAX.into())),
        Type::Int4 => Ok((i32::MIN.into(), i32::MAX.into())),
        Type::Int8 => Ok((i64::MIN, i64::MAX)),
        _ => Err(sql_error!(
            INVALID_PARAMETER_VALUE,
            "the type of a sequence or an identity column must be smallint, integer, or bigint"
        )),
    }
}

/// A bound that is the limit of the old type becomes the limit of `data_type`.
fn change_type(sequence: &mut Sequence, data_type: Type) -> SqlResult<()> {
    let (old_range, range) = (get_type_range(sequence.data_type)?, get_type_range(data_type)?);
    if sequence.minimum == old_range.0 {
        sequence.minimum = range.0;
    }
    if sequence.maximum == old_range.1 {
        sequence.maximum = range.1;
    }
    sequence.data_type = data_type;
    Ok(())
}

fn check_sequence(sequence: &Sequence, last_value: i64) -> SqlResult<()> {
    let Sequence { data_type, start, increment, minimum, maximum, cache_size, .. } = *sequence;
    let (type_minimum, type_maximum) = get_type_range(data_type)?;
    let bounds = format!("MINVALUE ({minimum}) and MAXVALUE ({maximum})");
    let message = if increment == 0 {
        "INCREMENT must not be zero".to_owned()
    } else if minimum < type_minimum || maximum > type_maximum {
        format!("{bounds} must be in the range of sequence data type {data_type}")
    } else if minimum >= maximum {
        format!("MINVALUE ({minimum}) must be less than MAXVALUE ({maximum})")
    } else if !(minimum..=maximum).contains(&start) {
        format!("START value ({start}) must be between {bounds}")
    } else if !(minimum..=maximum).contains(&last_value) {
        format!("RESTART value ({last_value}) must be between {bounds}")
    } else if cache_size < 1 {
        format!("CACHE ({cache_size}) must be greater than zero")
    } else {
        return Ok(());
    };
    Err(sql_error!(INVALID_PARAMETER_VALUE, "{message}"))
}
