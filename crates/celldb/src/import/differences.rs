//! The ways in which an imported database differs from its source.

use anyhow::ensure;

use super::ImportArgs;

pub struct Difference {
    /// The argument of `--accept`.
    pub name: String,
    description: String,
    needs_acceptance: bool,
}

impl Difference {
    pub fn new(name: &str, description: String) -> Self {
        Self { name: name.to_owned(), description, needs_acceptance: true }
    }

    /// A note is only printed. It changes no privilege, and no answer of the imported definitions.
    pub fn into_note(self) -> Self {
        Self { needs_acceptance: false, ..self }
    }
}

/// Ends an import at its first obstacle, and lets a dry run continue.
pub struct Obstacles<'a> {
    pub is_dry_run: bool,
    accepted_names: &'a [String],
    count: usize,
}

impl<'a> Obstacles<'a> {
    pub fn new(arguments: &'a ImportArgs) -> Self {
        Self { is_dry_run: arguments.dry_run, accepted_names: &arguments.accept, count: 0 }
    }

    pub fn record(&mut self, error: anyhow::Error) -> anyhow::Result<()> {
        if !self.is_dry_run {
            return Err(error);
        }
        self.count += 1;
        eprintln!("obstacle: {error:#}");
        Ok(())
    }

    pub fn check_differences(&mut self, differences: &[Difference]) -> anyhow::Result<()> {
        check_acceptance(differences, self.accepted_names).or_else(|error| self.record(error))
    }

    pub fn require_none(&self) -> anyhow::Result<()> {
        ensure!(self.count == 0, "obstacles to the import: {}", self.count);
        Ok(())
    }
}

/// Prints all `differences`, and fails unless `accepted_names` has each that needs acceptance.
fn check_acceptance(differences: &[Difference], accepted_names: &[String]) -> anyhow::Result<()> {
    let mut refused_names = Vec::new();
    for Difference { name, description, needs_acceptance } in differences {
        if !needs_acceptance {
            eprintln!("note {name}: {description}");
        } else if accepted_names.contains(name) {
            eprintln!("accepted difference {name}: {description}");
        } else {
            eprintln!("difference {name}: {description}");
            refused_names.push(name.as_str());
        }
    }
    ensure!(
        refused_names.is_empty(),
        "the copy would give other answers than the source; to import it anyway, add --accept {}",
        refused_names.join(",")
    );
    Ok(())
}

/// Returns `None` if there are no `items`.
pub fn describe_list(name: &str, summary: &str, items: Vec<String>) -> Option<Difference> {
    (!items.is_empty())
        .then(|| Difference::new(name, format!("{summary}:\n  {}", items.join("\n  "))))
}
