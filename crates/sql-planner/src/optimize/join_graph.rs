//! The inputs and conditions of a join, and the constraints on their order.

use std::rc::Rc;

use celldb_sql_types::SqlResult;
use rustc_hash::FxHashMap;

use super::{Goal, PathSet};
use crate::logical::{Logical, Member};
use crate::plan::{Comparison, Conditions, JoinKind, Scalar, Slot};
use crate::planner::Planner;

/// A set of members, with one bit for each.
pub(super) type MemberSet = u128;

pub(crate) const MAX_JOIN_MEMBER_COUNT: usize = MemberSet::BITS as usize;
/// A class of equal columns gets an equality for each pair.
const MAX_CLASS_SIZE: usize = 12;

pub(super) struct JoinGraph<'a> {
    pub inputs: Vec<JoinInput<'a>>,
    pub predicates: Vec<Predicate>,
    /// The conditions that read no member.
    pub constant_conditions: Conditions,
    owners: FxHashMap<Slot, usize>,
}

pub(super) struct JoinInput<'a> {
    pub tree: &'a Logical,
    pub kind: JoinKind,
    pub goal: Goal,
    pub paths: PathSet,
    /// The members that `tree` reads.
    pub lateral_members: MemberSet,
    /// The members that `tree` or its own conditions read.
    pub required_members: MemberSet,
    pub is_volatile: bool,
    /// The values by which a semi member can be made distinct, and then joined like an inner member.
    pub distinct_keys: Option<Vec<Scalar>>,
}

pub(super) struct Predicate {
    pub condition: Rc<Scalar>,
    /// It is applied when the last of these is joined.
    pub members: MemberSet,
    /// The member whose matches it decides, or none for a condition of the whole join.
    pub owner: MemberSet,
    /// For an equality without side effects, the members that each operand reads.
    pub operand_members: Option<[MemberSet; 2]>,
    /// One equality of a class is enough for each step.
    pub class_index: Option<usize>,
}

impl Predicate {
    /// Returns the outer and the inner operand of an equality between `member` and other members.
    pub fn split_equality(&self, member: MemberSet) -> Option<(&Scalar, &Scalar)> {
        let (left, right) = self.condition.as_equality()?;
        let is_outer = |members| members != 0 && members & member == 0;
        match self.operand_members? {
            [outer, inner] if inner == member && is_outer(outer) => Some((left, right)),
            [inner, outer] if inner == member && is_outer(outer) => Some((right, left)),
            _ => None,
        }
    }
}

impl<'a> JoinGraph<'a> {
    pub fn new(
        trees: &'a [Logical],
        members: &[Member],
        conditions: &[Scalar],
        goal: &Goal,
        planner: &Planner,
    ) -> SqlResult<Self> {
        let list_owners = |(index, tree): (usize, &Logical)| {
            tree.list_defined_slots().into_iter().map(move |slot| (slot, index))
        };
        let owners = trees.iter().enumerate().flat_map(list_owners).collect();
        let mut graph = Self {
            inputs: Vec::new(),
            predicates: Vec::new(),
            constant_conditions: Vec::new(),
            owners,
        };
        conditions.iter().for_each(|condition| graph.add_predicate(condition.clone(), 0));
        let classes = graph.complete_classes(members);
        for (index, (tree, member)) in trees.iter().zip(members).enumerate() {
            let bit = 1 << index;
            let first_index = graph.predicates.len();
            member
                .conditions
                .iter()
                .for_each(|condition| graph.add_predicate(condition.clone(), bit));
            let own_predicates = &graph.predicates[first_index..];
            let mut lateral_members = 0;
            tree.visit_scalars(&mut |scalar| lateral_members |= graph.find_members(scalar) & !bit);
            let required_members = own_predicates
                .iter()
                .fold(lateral_members, |all, predicate| all | predicate.members)
                & !bit;
            let keys = own_predicates
                .iter()
                .map(|predicate| Some(predicate.split_equality(bit)?.1.clone()));
            let can_be_distinct =
                member.kind == JoinKind::Semi && lateral_members == 0 && required_members != 0;
            let distinct_keys = can_be_distinct.then(|| keys.collect()).flatten();
            let mut input_goal = goal.translate_order(|key| {
                let class = classes.iter().find(|class| class.contains(key)).into_iter().flatten();
                let is_own =
                    |value: &&Scalar| member.is_inner() && graph.find_members(value) & !bit == 0;
                [key].into_iter().chain(class).find(is_own).cloned()
            });
            input_goal.is_repeated |= lateral_members != 0;
            input_goal.is_partial |= matches!(member.kind, JoinKind::Semi | JoinKind::Anti);
            graph.inputs.push(JoinInput {
                tree,
                kind: member.kind,
                paths: planner.plan_tree(tree, &input_goal)?,
                goal: input_goal,
                lateral_members,
                required_members,
                is_volatile: tree.is_volatile(),
                distinct_keys,
            });
        }
        Ok(graph)
    }

    pub fn find_members(&self, scalar: &Scalar) -> MemberSet {
        let mut members = 0;
        scalar.visit_slots(&mut |slot| {
            members |= self.owners.get(&slot).map_or(0, |index| 1 << index)
        });
        members
    }

    fn add_predicate(&mut self, condition: Scalar, owner: MemberSet) {
        let members = self.find_members(&condition) | owner;
        if members == 0 {
            return self.constant_conditions.push(condition);
        }
        let operands =
            condition.as_equality().filter(|_| !condition.is_volatile() && condition.is_copyable());
        let operand_members =
            operands.map(|(left, right)| [self.find_members(left), self.find_members(right)]);
        self.predicates.push(Predicate {
            condition: Rc::new(condition),
            members,
            owner,
            operand_members,
            class_index: None,
        });
    }

    /// Returns the classes of equal columns of inner members, and adds the equalities that they imply.
    fn complete_classes(&mut self, members: &[Member]) -> Vec<Vec<Scalar>> {
        let is_inner_column = |value: &Scalar| {
            value
                .as_slot()
                .and_then(|slot| self.owners.get(&slot))
                .is_some_and(|&index| members[index].is_inner())
        };
        // Each class has its columns, and the indexes of its predicates.
        let mut classes: Vec<(Vec<Scalar>, Vec<usize>)> = Vec::new();
        for (index, predicate) in self.predicates.iter().enumerate().take(4 * MAX_JOIN_MEMBER_COUNT)
        {
            let Some((left, right)) = predicate.condition.as_equality() else { continue };
            if predicate.members.count_ones() != 2
                || !is_inner_column(left)
                || !is_inner_column(right)
            {
                continue;
            }
            let (mut columns, mut indexes) = (vec![left.clone(), right.clone()], vec![index]);
            let is_operand =
                |column: &Scalar| column.kind == left.kind || column.kind == right.kind;
            for (other_columns, other_indexes) in
                classes.extract_if(.., |(columns, _)| columns.iter().any(is_operand))
            {
                columns.extend(other_columns.into_iter().filter(|column| !is_operand(column)));
                indexes.extend(other_indexes);
            }
            classes.push((columns, indexes));
        }
        for (class_index, (columns, indexes)) in classes.iter_mut().enumerate() {
            let class_members =
                columns.iter().fold(0, |all, column| all | self.find_members(column));
            if columns.len() > MAX_CLASS_SIZE
                || class_members.count_ones() as usize != columns.len()
            {
                continue;
            }
            for (position, left) in columns.iter().enumerate() {
                for right in &columns[..position] {
                    let pair = self.find_members(left) | self.find_members(right);
                    if !indexes.iter().any(|&index| self.predicates[index].members == pair) {
                        indexes.push(self.predicates.len());
                        self.add_predicate(
                            Scalar::from_comparison(Comparison::Equal, left.clone(), right.clone()),
                            0,
                        );
                    }
                }
            }
            indexes
                .iter()
                .for_each(|&index| self.predicates[index].class_index = Some(class_index));
        }
        classes.into_iter().map(|(columns, _)| columns).collect()
    }

    /// Returns the indexes of the predicates that apply when `member` is joined to `joined`.
    pub fn list_predicates(&self, joined: MemberSet, member: MemberSet) -> Vec<usize> {
        let mut indexes: Vec<usize> = Vec::new();
        for (index, predicate) in self.predicates.iter().enumerate() {
            let is_redundant = || {
                predicate.class_index.is_some()
                    && indexes
                        .iter()
                        .any(|&other| self.predicates[other].class_index == predicate.class_index)
            };
            if predicate.members & member != 0
                && predicate.members & !(joined | member) == 0
                && !is_redundant()
            {
                indexes.push(index);
            }
        }
        indexes
    }
}
