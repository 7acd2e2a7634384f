//! Conversions between day numbers and the proleptic Gregorian calendar.

pub(super) const MONTH_NAMES: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub(super) const WEEKDAY_NAMES: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// The calendar, weekdays included, repeats after 400 years.
pub(super) const DAYS_PER_CYCLE: i64 = 146_097;
/// The day number of 2000-03-01. Years that start in March have their leap day last.
const MARCH_2000: i64 = 60;

/// A calendar date. Year 0 is 1 BC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CivilDate {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

impl CivilDate {
    /// Returns `None` if the date does not exist or `year` is far outside every type's range.
    pub fn new(year: i64, month: i64, day: i64) -> Option<Self> {
        let is_valid = i32::try_from(year).is_ok()
            && (1..=12).contains(&month)
            && (1..=count_month_days(year, month)).contains(&day);
        is_valid.then_some(Self { year, month, day })
    }

    pub fn from_days(days: i64) -> Self {
        let cycle = (days - MARCH_2000).div_euclid(DAYS_PER_CYCLE);
        let cycle_day = (days - MARCH_2000).rem_euclid(DAYS_PER_CYCLE);
        let leap_day_count = cycle_day / 1460 - cycle_day / 36_524 + cycle_day / 146_096;
        let cycle_year = (cycle_day - leap_day_count) / 365;
        let year_day = cycle_day - count_days_before_year(cycle_year);
        let months_since_march = (5 * year_day + 2) / 153;
        Self {
            year: 2000 + cycle * 400 + cycle_year + i64::from(months_since_march >= 10),
            month: (months_since_march + 2) % 12 + 1,
            day: year_day - count_days_before_month(months_since_march) + 1,
        }
    }

    /// Returns the days since 2000-01-01.
    pub fn to_days(self) -> i64 {
        let years = self.year - 2000 - i64::from(self.month <= 2);
        MARCH_2000
            + years.div_euclid(400) * DAYS_PER_CYCLE
            + count_days_before_year(years.rem_euclid(400))
            + count_days_before_month((self.month + 9) % 12)
            + (self.day - 1)
    }

    /// Moves to the last day of the target month if that month is too short.
    pub fn add_months(self, months: i64) -> Self {
        let month_index = self.year * 12 + self.month - 1 + months;
        let (year, month) = (month_index.div_euclid(12), month_index.rem_euclid(12) + 1);
        Self { year, month, day: self.day.min(count_month_days(year, month)) }
    }

    pub fn get_day_of_year(self) -> i64 {
        self.to_days() - get_year_start(self.year) + 1
    }

    /// Returns 0 for Sunday.
    pub fn get_weekday(self) -> i64 {
        (self.to_days() + 6).rem_euclid(7)
    }

    /// Returns 1 for Monday and 7 for Sunday.
    pub fn get_iso_weekday(self) -> i64 {
        (self.get_weekday() + 6) % 7 + 1
    }

    /// Returns the ISO 8601 year and week, which are those of the week's Thursday.
    pub fn get_iso_week(self) -> (i64, i64) {
        let thursday = Self::from_days(self.to_days() - self.get_iso_weekday() + 4);
        (thursday.year, (thursday.get_day_of_year() + 6) / 7)
    }
}

pub(super) fn get_year_start(year: i64) -> i64 {
    CivilDate { year, month: 1, day: 1 }.to_days()
}

/// Converts to the numbering without a year 0, in which -1 is 1 BC.
pub(super) fn to_era_year(year: i64) -> i64 {
    if year > 0 { year } else { year - 1 }
}

pub(super) fn count_month_days(year: i64, month: i64) -> i64 {
    match month {
        2 => 28 + i64::from(year % 4 == 0 && (year % 100 != 0 || year % 400 == 0)),
        4 | 6 | 9 | 11 => 30,
        _ => 31,
    }
}

fn count_days_before_year(cycle_year: i64) -> i64 {
    cycle_year * 365 + cycle_year / 4 - cycle_year / 100
}

fn count_days_before_month(months_since_march: i64) -> i64 {
    (153 * months_since_march + 2) / 5
}
