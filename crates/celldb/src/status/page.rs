//! The status page of a cell, which is HTML without scripts.

use celldb_control::status::{CellStatus, RegionStatus};

use super::rows;

const STYLE: &str = include_str!("page.css");
const REFRESH_SECONDS: u32 = 2;

/// `query` follows the path of each link.
pub fn render_page(status: &RegionStatus, cell: &CellStatus, query: &str) -> String {
    let render_link = |cell: &CellStatus| {
        format!(r#"<a class="{}" href="/{1}{query}">{1}</a>"#, cell.health, escape_html(&cell.name))
    };
    let links: String = status.cells.iter().map(render_link).collect();
    let nodes = status.nodes.iter().filter(|node| node.cell.as_ref() == Some(&cell.name));
    let nodes = render_table(rows::NODE_HEADER, nodes.map(rows::format_node));
    let zones = render_table(rows::ZONE_HEADER, cell.zones.iter().map(rows::format_zone));
    let activities = render_table(rows::ACTIVITY_HEADER, rows::format_activities(cell));
    let databases = render_table(rows::DATABASE_HEADER, rows::format_busiest_databases(cell));
    let (name, health) = (escape_html(&cell.name), cell.health);
    let summary = escape_html(&rows::format_summary(cell));
    format!(
        r#"<!DOCTYPE html>
<html lang="en">
<meta name="viewport" content="width=device-width">
<meta http-equiv="refresh" content="{REFRESH_SECONDS}">
<title>{name} is {health}</title>
<style>{STYLE}</style>
<nav>{links}</nav>
<h1>{name} is <span class="{health}">{health}</span></h1>
<p>{summary}</p>
<main><section>{zones}{activities}{databases}</section><section>{nodes}</section></main>
</html>
"#
    )
}

fn render_table<const N: usize>(
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let render_field = |text: String| {
        let class =
            if rows::ALARM_TEXTS.contains(&text.as_str()) { r#" class="alarm""# } else { "" };
        format!("<td{class}>{}</td>", escape_html(&text))
    };
    let header = header.map(|title| format!("<th>{title}</th>")).concat();
    let rows: String =
        rows.map(|row| format!("<tr>{}</tr>\n", row.map(render_field).concat())).collect();
    format!("<table>\n<tr>{header}</tr>\n{rows}</table>\n")
}

fn escape_html(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_fields_and_marks_alarms() {
        let row = [r#"<b id="x">&amp;"#, "DOWN"].map(str::to_owned);
        assert_eq!(
            render_table(["NODE", "STATE"], [row].into_iter()),
            "<table>\n<tr><th>NODE</th><th>STATE</th></tr>\n\
             <tr><td>&lt;b id=&quot;x&quot;&gt;&amp;amp;</td><td class=\"alarm\">DOWN</td></tr>\n\
             </table>\n"
        );
    }
}
