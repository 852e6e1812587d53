//! The part of `report.html` that precedes the details of the first seed's run.

use maud::{Markup, html};

use super::Plan;
use super::summary::Section;
use thicket_sim::report::render_marked_map;

pub(super) fn render_plan(plan: &Plan) -> Markup {
    let failing_names = Vec::from_iter(plan.verdict.list_failing_camps().iter().map(|camp| camp.name.as_str()));
    html! {
        header {
            h1 { "Will it work?" }
            p.alert.kept[plan.verdict.is_working()] { (plan.verdict.format_headline()) }
            p.note { (plan.describe_limit()) }
        }
        section { h2 { "Map" } p.note { "Camps that fail are red." } (render_marked_map(&plan.reports[0], &failing_names)) }
        @for section in plan.list_advice_sections() { (render_section(&section, 0)) }
        (render_section(&plan.build_camp_section(), failing_names.len()))
    }
}

/// Marks the first `failing_row_count` rows.
fn render_section(section: &Section, failing_row_count: usize) -> Markup {
    html! {
        section {
            h2 { (section.title) }
            p.note { (section.note) }
            div.scrolling {
                table {
                    tr { @for heading in &section.header { th { (heading) } } }
                    @for (index, row) in section.rows.iter().enumerate() {
                        tr.violated[index < failing_row_count] { @for cell in row { td { (cell) } } }
                    }
                }
            }
        }
    }
}
