//! Text tables with aligned columns.

/// Returns `header` and `rows` as lines of left-aligned columns.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = [header.map(str::to_owned)].into_iter().chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let format_row = |row: &[String; N]| {
        // `format!` panics for a width above 65,535.
        let pad_text = |(text, width): (&String, usize)| {
            text.clone() + &" ".repeat(width + 2 - text.chars().count())
        };
        let line: String = row.iter().zip(widths).map(pad_text).collect();
        format!("{}\n", line.trim_end())
    };
    rows.iter().map(format_row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aligns_columns_without_trailing_spaces() {
        let rows = [["gateway", "up"], ["log", ""]].map(|row| row.map(str::to_owned));
        assert_eq!(
            format_table(["NODE", "STATE"], rows.into_iter()),
            "NODE     STATE\ngateway  up\nlog\n"
        );
    }

    #[test]
    fn accepts_text_of_any_length() {
        let text = "x".repeat(70_000);
        assert_eq!(format_table(["A"], [[text.clone()]].into_iter()), format!("A\n{text}\n"));
    }
}
