//! The sizes from which compaction estimates what it would gain.

use std::iter::Sum;
use std::ops::{AddAssign, SubAssign};

use serde::{Deserialize, Serialize};

/// Of one table, or summed over several.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub extent_bytes: u64,
    pub image_count: u64,
    pub image_bytes: u64,
    pub patch_bytes: u64,
    /// Manifests lack it. See [`Table::estimate_usage`](super::Table::estimate_usage).
    #[serde(skip)]
    pub patch_count: u64,
}

impl Usage {
    pub fn add_record(&mut self, length: u64, is_image: bool) {
        if is_image {
            self.image_count += 1;
            self.image_bytes += length;
        } else {
            self.patch_count += 1;
            self.patch_bytes += length;
        }
    }

    fn combine(&mut self, other: Usage, operation: fn(&mut u64, u64)) {
        operation(&mut self.extent_bytes, other.extent_bytes);
        operation(&mut self.image_count, other.image_count);
        operation(&mut self.image_bytes, other.image_bytes);
        operation(&mut self.patch_bytes, other.patch_bytes);
        operation(&mut self.patch_count, other.patch_count);
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Usage) {
        self.combine(other, u64::add_assign);
    }
}

impl SubAssign for Usage {
    fn sub_assign(&mut self, other: Usage) {
        self.combine(other, u64::sub_assign);
    }
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Usage>>(usages: I) -> Usage {
        let mut total = Usage::default();
        usages.for_each(|usage| total += usage);
        total
    }
}
