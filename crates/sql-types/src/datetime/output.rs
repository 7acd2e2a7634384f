//! The text format under `DateStyle = ISO`, and the variant that JSON uses.

use super::calendar::{CivilDate, to_era_year};
use super::{Date, MICROS_PER_SECOND, Timestamp, split_time};
use crate::codec::text::collect_text;

/// A reading of the local clock, with its offset in seconds east of UTC if it has a time zone.
#[derive(Clone, Copy)]
pub(crate) struct LocalTime {
    pub(super) local: Timestamp,
    pub(super) offset: Option<i64>,
}

impl LocalTime {
    pub(crate) fn from_timestamp(local: Timestamp) -> Self {
        Self { local, offset: None }
    }

    pub(crate) fn write_iso(self, output: &mut Vec<u8>) {
        self.write(b' ', false, output);
    }

    pub(crate) fn format_for_json(self) -> String {
        collect_text(|output| self.write(b'T', true, output))
    }

    fn write(self, separator: u8, has_offset_minutes: bool, output: &mut Vec<u8>) {
        write_around_date(self.local.get_date(), output, |output| {
            output.push(separator);
            write_time(self.local.get_time(), output);
            if let Some(offset) = self.offset {
                write_offset(offset, has_offset_minutes, output);
            }
        });
    }
}

pub(crate) fn write_date(date: Date, output: &mut Vec<u8>) {
    write_around_date(date, output, |_| {});
}

/// Calls `write_middle` between a finite `date` and its era.
fn write_around_date(date: Date, output: &mut Vec<u8>, write_middle: impl FnOnce(&mut Vec<u8>)) {
    if !date.is_finite() {
        return output.extend(if date.0 < 0 { "-infinity" } else { "infinity" }.as_bytes());
    }
    let CivilDate { year, month, day } = CivilDate::from_days(date.0.into());
    write_padded(to_era_year(year), 4, output);
    for field in [month, day] {
        output.push(b'-');
        write_padded(field, 2, output);
    }
    write_middle(output);
    if year <= 0 {
        output.extend(b" BC");
    }
}

/// Writes the absolute value of `micros` as `HH:MM:SS` and a fraction without trailing zeros.
pub(crate) fn write_time(micros: i64, output: &mut Vec<u8>) {
    let (hour, minute, second_micros) = split_time(micros);
    for field in [hour, minute] {
        write_padded(field, 2, output);
        output.push(b':');
    }
    write_padded(second_micros / MICROS_PER_SECOND, 2, output);
    if second_micros % MICROS_PER_SECOND != 0 {
        output.push(b'.');
        write_padded(second_micros % MICROS_PER_SECOND, 6, output);
        while output.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

pub(super) fn format_offset(offset: i64, has_minutes: bool) -> String {
    collect_text(|output| write_offset(offset, has_minutes, output))
}

fn write_offset(offset: i64, has_minutes: bool, output: &mut Vec<u8>) {
    output.push(if offset < 0 { b'-' } else { b'+' });
    write_padded(offset / 3600, 2, output);
    if has_minutes || offset % 3600 != 0 {
        output.push(b':');
        write_padded(offset / 60 % 60, 2, output);
    }
    if offset % 60 != 0 {
        output.push(b':');
        write_padded(offset % 60, 2, output);
    }
}

/// Writes the absolute value of `number` with at least `width` digits.
fn write_padded(number: i64, width: usize, output: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number.unsigned_abs());
    output.extend(std::iter::repeat_n(b'0', width.saturating_sub(digits.len())));
    output.extend(digits.as_bytes());
}
