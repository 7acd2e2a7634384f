//! The ways in which an imported database differs from its source.

use anyhow::ensure;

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

/// Prints all `differences`, and fails unless `accepted_names` has each that needs acceptance.
pub fn check_acceptance(
    differences: &[Difference],
    accepted_names: &[String],
) -> anyhow::Result<()> {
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
