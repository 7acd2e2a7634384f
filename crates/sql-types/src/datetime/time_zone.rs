//! Time zones. The IANA database is compiled in, so that every node gives the same answers.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use jiff::tz::{self, AmbiguousOffset};

use super::calendar::{CivilDate, DAYS_PER_CYCLE};
use super::{EPOCH_UNIX_SECONDS, LocalTime, MICROS_PER_DAY, MICROS_PER_SECOND, parse_interval};
use crate::codec::text::{split_sign, split_while};
use crate::{Interval, IntervalStyle, SqlError, SqlResult, Timestamp};

static DATABASE: LazyLock<tz::TimeZoneDatabase> = LazyLock::new(tz::TimeZoneDatabase::bundled);

/// POSIX allows offsets of less than one week.
const MAX_OFFSET_SECONDS: i64 = 168 * 3600 - 1;

/// Abbreviations that PostgreSQL knows by default, by their offset in minutes east of UTC.
const ABBREVIATIONS: &[(i64, &str)] = &[
    (-600, "hst"),
    (-540, "akst"),
    (-480, "pst akdt"),
    (-420, "mst pdt"),
    (-360, "cst mdt"),
    (-300, "est cdt cot pet"),
    (-240, "ast edt bot"),
    (-210, "nst"),
    (-180, "adt brt uyt"),
    (-150, "ndt"),
    (-120, "brst"),
    (0, "utc gmt uct ut z zulu wet"),
    (60, "bst cet met mez wat"),
    (120, "cest mest mesz eet ist sast"),
    (180, "eest eat idt"),
    (300, "pkt"),
    (345, "npt"),
    (360, "bdt"),
    (420, "ict"),
    (480, "awst hkt myt pht"),
    (540, "jst kst"),
    (570, "acst"),
    (600, "aest"),
    (630, "acdt"),
    (660, "aedt"),
    (720, "nzst"),
    (780, "nzdt"),
];

/// Abbreviations whose offset has changed, and the zone that defines them.
const HISTORICAL_ABBREVIATIONS: &[(&str, &str)] = &[("sgt", "Asia/Singapore")];

/// PostgreSQL's remaining abbreviations.
const UNSUPPORTED_ABBREVIATIONS: &str = "\
    acsst act acwst aesst aft almst almt amst amt anast anat arst art awsst azost azot azst azt \
    bdst bnt bort bra btt cadt cast cct cetdst chadt chast chut ckt clst clt cxt davt ddut easst \
    east eetdst egst egt fet fjst fjt fkst fkt fnst fnt galt gamt gest get gft gilt gyt iot \
    irkst irkt irt jayt kdt kgst kgt kost krast krat lhdt lhst ligt lint lkt magst magt mart \
    mawt metdst mht mmt mpt msd msk must mut mvt nft novst novt nut nzt omsst omst petst pett \
    pgt pkst pmdt pmst pont pwt pyst pyt ret sadt sct taht tft tjt tkt tmt tot trut tvt ulast \
    ulat uyst uzst uzt vet vlast vlat volt vut wadt wakt wast wdt wetdst wft wgst wgt xjt yakst \
    yakt yapt yekst yekt";

/// A time zone. Cloning is cheap, and the default is UTC.
#[derive(Clone, Debug)]
pub struct TimeZone {
    rules: Rules,
    /// The only other setting on which the text of a value depends, so it is passed with the zone.
    pub(crate) interval_style: IntervalStyle,
}

#[derive(Clone, Debug)]
enum Rules {
    /// `offset` is in seconds east of UTC. The name is that of the setting, if there is one.
    Fixed {
        offset: i64,
        name: Option<Arc<str>>,
    },
    Iana(tz::TimeZone),
}

/// A row of `pg_timezone_names`.
pub struct TimeZoneDescription {
    pub name: String,
    pub abbreviation: String,
    pub offset: Interval,
    pub is_daylight_saving: bool,
}

/// Describes each IANA zone at `instant`.
pub fn list_time_zones(instant: Timestamp) -> impl Iterator<Item = TimeZoneDescription> {
    let instant = jiff::Timestamp::from_second(instant.0 / MICROS_PER_SECOND + EPOCH_UNIX_SECONDS)
        .unwrap_or_default();
    DATABASE.available().filter_map(move |name| {
        let zone = DATABASE.get(name.as_str()).ok()?;
        let info = zone.to_offset_info(instant);
        Some(TimeZoneDescription {
            name: name.as_str().to_owned(),
            abbreviation: info.abbreviation().to_owned(),
            offset: Interval::from_micros(i64::from(info.offset().seconds()) * MICROS_PER_SECOND),
            is_daylight_saving: info.dst().is_dst(),
        })
    })
}

impl Default for TimeZone {
    fn default() -> Self {
        Self::from_offset(0)
    }
}

impl TimeZone {
    const fn new(rules: Rules) -> Self {
        Self { rules, interval_style: IntervalStyle::Postgres }
    }

    pub fn with_interval_style(self, interval_style: IntervalStyle) -> Self {
        Self { interval_style, ..self }
    }

    pub(super) const fn from_offset(offset: i64) -> Self {
        Self::new(Rules::Fixed { offset, name: None })
    }

    /// Parses a value of the `TimeZone` setting.
    pub fn parse_setting(text: &str) -> SqlResult<Self> {
        let create_error = || {
            sql_error!(
                INVALID_PARAMETER_VALUE,
                "invalid value for parameter \"TimeZone\": \"{text}\""
            )
        };
        let lowercase = text.to_ascii_lowercase();
        let offset = if let Some(literal) = lowercase.strip_prefix("interval") {
            Self::from_interval(parse_interval(literal.trim().trim_matches('\''))?)?
                .get_offset(Timestamp(0))
        } else if let Ok(hours) = text.parse::<f64>() {
            (hours * 3600.0) as i64
        } else {
            return Self::find_by_name(text)?.ok_or_else(create_error);
        };
        if offset.unsigned_abs() > MAX_OFFSET_SECONDS.unsigned_abs() {
            return Err(create_error());
        }
        let magnitude = &super::output::format_offset(offset, false)[1..];
        let (iso_sign, posix_sign) = if offset >= 0 { ('+', '-') } else { ('-', '+') };
        let name = format!("<{iso_sign}{magnitude}>{posix_sign}{magnitude}");
        Ok(Self::new(Rules::Fixed { offset, name: Some(name.into()) }))
    }

    /// Returns the name that `SHOW TimeZone` reports.
    pub fn get_name(&self) -> &str {
        match &self.rules {
            Rules::Fixed { name, .. } => name.as_deref(),
            Rules::Iana(zone) => zone.iana_name(),
        }
        .unwrap_or("UTC")
    }

    /// Parses the zone of `AT TIME ZONE`.
    pub(super) fn parse_argument(text: &str) -> SqlResult<Self> {
        const MAX_RECENT_COUNT: usize = 8;
        const MAX_RECENT_NAME_BYTES: usize = 64;
        thread_local! {
            /// A query names the same few zones for each row.
            static RECENT: RefCell<VecDeque<(String, TimeZone)>> = const { RefCell::new(VecDeque::new()) };
        }
        let recent = RECENT
            .with_borrow(|zones| Some(zones.iter().find(|(name, _)| name == text)?.1.clone()));
        if let Some(zone) = recent {
            return Ok(zone);
        }
        let zone = Self::find(text)?.ok_or_else(|| {
            sql_error!(INVALID_PARAMETER_VALUE, "time zone \"{text}\" not recognized")
        })?;
        if text.len() <= MAX_RECENT_NAME_BYTES {
            RECENT.with_borrow_mut(|zones| {
                zones.truncate(MAX_RECENT_COUNT - 1);
                zones.push_front((text.to_owned(), zone.clone()));
            });
        }
        Ok(zone)
    }

    pub(super) fn from_interval(interval: Interval) -> SqlResult<Self> {
        if interval.months != 0 || interval.days != 0 {
            return Err(sql_error!(
                INVALID_PARAMETER_VALUE,
                "interval time zone \"{interval}\" must not include months or days"
            ));
        }
        Ok(Self::from_offset(interval.micros / MICROS_PER_SECOND))
    }

    /// Looks `text` up as an abbreviation, then as a name.
    pub(super) fn find(text: &str) -> SqlResult<Option<Self>> {
        let is_listed = |list: &str| list.split(' ').any(|word| word.eq_ignore_ascii_case(text));
        if let Some((minutes, _)) = ABBREVIATIONS.iter().find(|(_, list)| is_listed(list)) {
            Ok(Some(Self::from_offset(minutes * 60)))
        } else if let Some((_, name)) =
            HISTORICAL_ABBREVIATIONS.iter().find(|(word, _)| is_listed(word))
        {
            Self::find_by_name(name)
        } else if is_listed(UNSUPPORTED_ABBREVIATIONS) {
            Err(SqlError::unsupported(format_args!("time zone abbreviation \"{text}\"")))
        } else {
            Self::find_by_name(text)
        }
    }

    /// Accepts an IANA name, or a POSIX zone such as `UTC+3`, whose offset counts westward.
    fn find_by_name(text: &str) -> SqlResult<Option<Self>> {
        if text.eq_ignore_ascii_case("utc") {
            return Ok(Some(Self::default()));
        }
        if let Some(zone) = DATABASE.get(text).ok().filter(|zone| !zone.is_unknown()) {
            return Ok(Some(Self::new(Rules::Iana(zone))));
        }
        let (is_negative, rest) = split_sign(split_posix_abbreviation(text).1);
        let (offset, rest) = split_while(rest, |c| c.is_ascii_digit() || c == ':');
        let mut seconds = 0;
        for (index, field) in offset.split(':').enumerate() {
            match (index, field.parse::<i64>()) {
                (0, Ok(hours @ 0..168)) => seconds += hours * 3600,
                (1, Ok(minutes @ 0..60)) => seconds += minutes * 60,
                (2, Ok(extra_seconds @ 0..=60)) => seconds += extra_seconds,
                _ => return Ok(None),
            }
        }
        if !rest.is_empty() {
            return Err(SqlError::unsupported(format_args!("the POSIX time zone \"{text}\"")));
        }
        let offset = if is_negative { seconds } else { -seconds };
        Ok(Some(Self::new(Rules::Fixed { offset, name: Some(text.to_ascii_uppercase().into()) })))
    }

    /// Returns the seconds east of UTC at `instant`.
    pub(super) fn get_offset(&self, instant: Timestamp) -> i64 {
        match &self.rules {
            Rules::Fixed { offset, .. } => *offset,
            Rules::Iana(zone) => zone.to_offset(to_jiff_timestamp(instant)).seconds().into(),
        }
    }

    /// Returns the microseconds east of UTC a day before and after `local`. They differ near a
    /// transition, where a local time may have either.
    pub fn list_nearby_offsets(&self, local: Timestamp) -> [i64; 2] {
        [-MICROS_PER_DAY, MICROS_PER_DAY].map(|shift| {
            self.get_offset(Timestamp(local.0.saturating_add(shift))) * MICROS_PER_SECOND
        })
    }

    pub(super) fn get_abbreviation(&self, instant: Timestamp) -> String {
        match &self.rules {
            Rules::Fixed { .. } => split_posix_abbreviation(self.get_name()).0.to_owned(),
            Rules::Iana(zone) => {
                zone.to_offset_info(to_jiff_timestamp(instant)).abbreviation().to_owned()
            }
        }
    }

    pub(crate) fn localize(&self, instant: Timestamp) -> LocalTime {
        let offset = self.get_offset(instant);
        let shift = if instant.is_finite() { offset * MICROS_PER_SECOND } else { 0 };
        LocalTime { local: Timestamp(instant.0.saturating_add(shift)), offset: Some(offset) }
    }

    pub(crate) fn convert_to_local(&self, instant: Timestamp) -> SqlResult<Timestamp> {
        instant.add_micros(i128::from(self.get_offset(instant)) * i128::from(MICROS_PER_SECOND))
    }

    pub(crate) fn convert_to_utc(&self, local: Timestamp) -> SqlResult<Timestamp> {
        if local.is_finite() {
            self.convert_parts_to_utc(local.get_days(), local.get_time())
        } else {
            Ok(local)
        }
    }

    /// Only the result must be in range. As in PostgreSQL, a skipped local time takes the offset
    /// before the transition, and a repeated one takes the offset after it.
    pub(super) fn convert_parts_to_utc(&self, days: i64, micros: i64) -> SqlResult<Timestamp> {
        let local = Timestamp(days.saturating_mul(MICROS_PER_DAY).saturating_add(micros));
        let offset = match &self.rules {
            Rules::Fixed { offset, .. } => *offset,
            Rules::Iana(zone) => {
                let datetime = tz::Offset::UTC.to_datetime(to_jiff_timestamp(local));
                match zone.to_ambiguous_timestamp(datetime).offset() {
                    AmbiguousOffset::Unambiguous { offset }
                    | AmbiguousOffset::Gap { before: offset, .. }
                    | AmbiguousOffset::Fold { after: offset, .. } => offset.seconds().into(),
                }
            }
        };
        Timestamp::from_parts(days, micros.saturating_sub(offset * MICROS_PER_SECOND))
    }
}

fn split_posix_abbreviation(text: &str) -> (&str, &str) {
    let bracketed = text.strip_prefix('<').and_then(|text| text.split_once('>'));
    bracketed.unwrap_or_else(|| split_while(text, |c| !matches!(c, '0'..='9' | ',' | '+' | '-')))
}

/// `jiff` ends with the year 9999. Later instants move back by whole calendar cycles, which
/// preserves the daylight saving rules.
fn to_jiff_timestamp(instant: Timestamp) -> jiff::Timestamp {
    const SECONDS_PER_DAY: i64 = MICROS_PER_DAY / MICROS_PER_SECOND;
    let fold_start = CivilDate { year: 9000, month: 1, day: 1 }.to_days() * SECONDS_PER_DAY;
    let mut seconds = instant.0.div_euclid(MICROS_PER_SECOND);
    if seconds > fold_start {
        seconds = fold_start + (seconds - fold_start) % (DAYS_PER_CYCLE * SECONDS_PER_DAY);
    }
    jiff::Timestamp::from_second(seconds + EPOCH_UNIX_SECONDS)
        .unwrap_or(jiff::Timestamp::UNIX_EPOCH)
}
