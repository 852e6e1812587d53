//! The federation map: links colored by utilization, with a CSS-only selector for each tree.

use maud::{Markup, PreEscaped, html};

use super::Report;
use super::chart::round_coordinate;
use super::format::{format_latency, format_load};
use super::layout::{LabelPlacer, compute_layout, project_positions};
use super::servers::rank_servers;
use super::{get_actual_link, get_budget_share};

const SIZE: [f64; 2] = [1000.0, 680.0];
const MARGIN: f64 = 36.0;
/// A denser graph shows only its busiest links and those of the trees.
const MAX_LINKS_PER_NODE: usize = 5;
const MAX_LARGE_NODES: usize = 40;
/// The upper limit of each utilization class, its CSS class and its label.
const UTILIZATION_CLASSES: [(f64, &str, &str); 5] = [
    (0.1, "load-0", "under 10%"),
    (0.3, "load-1", "to 30%"),
    (0.5, "load-2", "to 50%"),
    (0.7, "load-3", "to 70%"),
    (f64::INFINITY, "load-4", "over 70%"),
];

#[derive(Clone, Default)]
struct MapLink {
    index: usize,
    utilization: f64,
    budget_share: f64,
    /// The CSS classes of the trees that use the link.
    tree_classes: String,
}

pub(super) fn render_map(report: &Report) -> Markup {
    let failing_servers = rank_servers(report).into_iter().filter(|server| server.has_undelivered());
    render_marked_map(report, &Vec::from_iter(failing_servers.map(|server| server.name.as_str())))
}

/// Marks the servers in `failing_names`. They are labelled first, and then all others whose label has room.
pub fn render_marked_map(report: &Report, failing_names: &[&str]) -> Markup {
    let scenario = report.scenario;
    let links = select_links(report);
    let edges: Vec<_> = links.iter().map(|link| scenario.links[link.index].get_ends()).collect();
    let scale_position =
        |position: [f64; 2]| [0, 1].map(|axis| round_coordinate(MARGIN + position[axis] * (SIZE[axis] - 2.0 * MARGIN)));
    let projection = project_positions(&scenario.nodes, (SIZE[0] - 2.0 * MARGIN) / (SIZE[1] - 2.0 * MARGIN));
    let is_geographic = projection.is_some();
    let positions = projection.unwrap_or_else(|| compute_layout(scenario.nodes.len(), &edges));
    let positions: Vec<_> = positions.into_iter().map(scale_position).collect();
    let is_failing = |node: usize| failing_names.contains(&scenario.nodes[node].name.as_str());
    let mut labelled_nodes: Vec<_> = (0..positions.len()).collect();
    labelled_nodes.sort_by_key(|&node| !is_failing(node));
    labelled_nodes.retain(|&node| is_geographic || is_failing(node) || positions.len() <= MAX_LARGE_NODES);
    let mut label_placer = LabelPlacer::new(SIZE);
    html! {
        p.note {
            @if is_geographic { "North is up. " } @else { "Positions follow connectivity, not geography. " }
            "Wider links are faster, dashed ones belong to nets, and rings mark the roots of trees. "
            "Hover over a link or a server for its figures."
        }
        figure.map {
            figcaption {
                "Share of airtime or budget in use"
                @for (_, css_class, label) in UTILIZATION_CLASSES { span.legend.(css_class) { (label) } }
            }
            (render_tree_selector(report.protocol.trees.len()))
            svg viewBox=(format!("0 0 {} {}", SIZE[0], SIZE[1])) role="img" aria-label="Federation map" {
                @for link in &links { (render_link(report, link, &positions)) }
                @for (node, &position) in positions.iter().enumerate() { (render_node(report, node, position, is_failing(node))) }
                @for node in labelled_nodes {
                    @let name = &scenario.nodes[node].name;
                    @if let Some([x, y]) = label_placer.place_label(positions[node], name) {
                        text.failing[is_failing(node)] x=(round_coordinate(x)) y=(round_coordinate(y)) { (name) }
                    }
                }
            }
        }
    }
}

/// Returns the links to draw, busiest last.
fn select_links(report: &Report) -> Vec<MapLink> {
    let mut links: Vec<_> =
        (0..report.scenario.links.len()).map(|index| MapLink { index, ..MapLink::default() }).collect();
    for activity in &report.links {
        let [forward, reverse] = activity.counters.each_ref().map(get_budget_share);
        (links[activity.index].utilization, links[activity.index].budget_share) =
            (activity.utilization, forward.max(reverse));
    }
    for (tree_index, tree) in report.protocol.trees.iter().enumerate() {
        tree.links.iter().for_each(|&link| links[link].tree_classes += &format!(" tree-{tree_index}"));
    }
    links.sort_by(|x, y| x.utilization.total_cmp(&y.utilization));
    let mut busiest_links =
        links.split_off(links.len().saturating_sub(MAX_LINKS_PER_NODE * report.scenario.nodes.len()));
    links.retain(|link| !link.tree_classes.is_empty());
    links.append(&mut busiest_links);
    links
}

fn render_tree_selector(tree_count: usize) -> Markup {
    html! {
        @if tree_count > 0 {
            input #all-links type="radio" name="map-view" checked;
            label for="all-links" { "All links" }
        }
        @for index in 0..tree_count {
            @let id = format!("tree-{index}");
            input.tree-option id=(id) type="radio" name="map-view";
            label for=(id) { "Tree " (index) }
            style { (PreEscaped(format!("#{id}:checked ~ svg .{id} {{ opacity: 1 }}"))) }
        }
    }
}

fn render_link(report: &Report, map_link: &MapLink, positions: &[[f64; 2]]) -> Markup {
    let link = &get_actual_link(report.scenario, map_link.index);
    let [a, b] = link.get_ends().map(|node| &report.scenario.nodes[node].name);
    let [[x1, y1], [x2, y2]] = link.get_ends().map(|node| positions[node]);
    let class_index =
        UTILIZATION_CLASSES.partition_point(|(limit, ..)| *limit <= map_link.utilization.max(map_link.budget_share));
    let css_classes = format!("{}{}", UTILIZATION_CLASSES[class_index].1, map_link.tree_classes);
    let width = round_coordinate((f64::from(link.bps) / 200.0).sqrt().clamp(1.2, 4.0));
    html! {
        line class=(css_classes) x1=(x1) y1=(y1) x2=(x2) y2=(y2) stroke-width=(width) stroke-dasharray=[link.net.as_ref().map(|_| "2 6")] {
            @let load = format_load(map_link.utilization, map_link.budget_share);
            title { (link.net.as_ref().unwrap_or(&link.name)) ": " (a) " – " (b) ", " (link.bps) " bps, " (load) }
        }
    }
}

fn render_node(report: &Report, node: usize, [x, y]: [f64; 2], is_failing: bool) -> Markup {
    let name = &report.scenario.nodes[node].name;
    let latency = &report.check.servers[node].incoming;
    let is_large = is_failing || report.scenario.nodes.len() <= MAX_LARGE_NODES;
    html! {
        @for (index, tree) in report.protocol.trees.iter().enumerate() {
            @if tree.roots.contains(&node) { circle class=(format!("root tree-{index}")) cx=(x) cy=(y) r="9" {} }
        }
        circle.node.failing[is_failing] cx=(x) cy=(y) r=(if is_large { 6.0 } else { 3.5 }) {
            title { (name) ": p99 " (format_latency(latency.p99, latency.count)) }
        }
    }
}
