//! Sets of the columns of one table.

use std::sync::Arc;

const WORD_BITS: usize = u64::BITS as usize;

/// An exact set of column indexes. It allocates only for an index of 64 or above.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ColumnSet {
    first_word: u64,
    later_words: LaterWords,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
enum LaterWords {
    #[default]
    Empty,
    /// The last word is not 0. A thin pointer keeps the set small.
    Listed(Arc<Vec<u64>>),
    /// Only [`ColumnSet::ALL`] has this.
    Full,
}

impl ColumnSet {
    pub const EMPTY: Self = Self { first_word: 0, later_words: LaterWords::Empty };
    /// The columns of any table. It differs from each set that lists its members.
    pub const ALL: Self = Self { first_word: u64::MAX, later_words: LaterWords::Full };

    /// Returns the columns in which two versions of a row differ.
    pub fn from_difference<T: PartialEq>(old_row: &[T], new_row: &[T]) -> Self {
        let pairs = old_row.iter().zip(new_row).enumerate();
        pairs.filter(|(_, (old, new))| old != new).map(|(index, _)| index).collect()
    }

    #[inline]
    pub fn insert(&mut self, column_index: usize) {
        match column_index.checked_sub(WORD_BITS) {
            None => self.first_word |= 1 << column_index,
            Some(index) => self.add_later_bits(index / WORD_BITS, 1 << (index % WORD_BITS)),
        }
    }

    /// `bits` must not be 0, unless a higher `word_index` has been added before.
    fn add_later_bits(&mut self, word_index: usize, bits: u64) {
        if self.later_words == LaterWords::Empty {
            self.later_words = LaterWords::Listed(Arc::default());
        }
        if let LaterWords::Listed(words) = &mut self.later_words {
            let words = Arc::make_mut(words);
            words.resize(words.len().max(word_index + 1), 0);
            words[word_index] |= bits;
        }
    }

    pub fn contains(&self, column_index: usize) -> bool {
        let Some(index) = column_index.checked_sub(WORD_BITS) else {
            return self.first_word >> column_index & 1 != 0;
        };
        match &self.later_words {
            LaterWords::Empty => false,
            LaterWords::Listed(words) => words
                .get(index / WORD_BITS)
                .is_some_and(|word| word >> (index % WORD_BITS) & 1 != 0),
            LaterWords::Full => true,
        }
    }

    #[inline]
    pub fn insert_all(&mut self, other: &Self) {
        self.first_word |= other.first_word;
        match &other.later_words {
            LaterWords::Empty => {}
            LaterWords::Listed(words) if self.later_words != LaterWords::Empty => {
                for (word_index, &bits) in words.iter().enumerate().rev() {
                    self.add_later_bits(word_index, bits);
                }
            }
            LaterWords::Listed(_) | LaterWords::Full => {
                self.later_words = other.later_words.clone()
            }
        }
    }

    #[inline]
    pub fn union(mut self, other: &Self) -> Self {
        self.insert_all(other);
        self
    }

    #[inline]
    pub fn intersects(&self, other: &Self) -> bool {
        self.first_word & other.first_word != 0
            || match (&self.later_words, &other.later_words) {
                (LaterWords::Empty, _) | (_, LaterWords::Empty) => false,
                (LaterWords::Full, _) | (_, LaterWords::Full) => true,
                (LaterWords::Listed(left), LaterWords::Listed(right)) => {
                    left.iter().zip(right.iter()).any(|(left, right)| left & right != 0)
                }
            }
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::EMPTY
    }
}

impl FromIterator<usize> for ColumnSet {
    fn from_iter<I: IntoIterator<Item = usize>>(column_indexes: I) -> Self {
        let mut columns = Self::EMPTY;
        column_indexes.into_iter().for_each(|index| columns.insert(index));
        columns
    }
}

impl FromIterator<ColumnSet> for ColumnSet {
    /// Returns the union of `sets`.
    fn from_iter<I: IntoIterator<Item = ColumnSet>>(sets: I) -> Self {
        sets.into_iter().fold(Self::EMPTY, |union, set| union.union(&set))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distinguishes_all_columns_of_a_wide_table() {
        const INDEXES: [usize; 8] = [0, 63, 64, 126, 127, 128, 200, 1599];
        for (left_index, right_index) in
            INDEXES.iter().flat_map(|&left| INDEXES.map(|right| (left, right)))
        {
            let [left, right] =
                [left_index, right_index].map(|index| ColumnSet::from_iter([index]));
            assert_eq!(left.intersects(&right), left_index == right_index);
            assert!(left.intersects(&ColumnSet::ALL) && !left.intersects(&ColumnSet::EMPTY));
            assert_eq!(left.clone().union(&ColumnSet::ALL), ColumnSet::ALL);
            assert_eq!(ColumnSet::ALL.union(&left), ColumnSet::ALL);
            let union = left.union(&right);
            assert_eq!(union, ColumnSet::from_iter([right_index, left_index]));
            for index in INDEXES {
                assert_eq!(union.contains(index), [left_index, right_index].contains(&index));
            }
        }
        assert_ne!(ColumnSet::from_iter(0..1600), ColumnSet::ALL);
    }
}
