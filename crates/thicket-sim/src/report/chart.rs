//! SVG line charts and HTML bar lists. Colors come from `style.css`.

use maud::{Markup, html};

use super::NamedAmount;
use super::format::{format_count, format_percent};

const WIDTH: f64 = 1000.0;
const LEFT_MARGIN: f64 = 64.0;
const RIGHT_MARGIN: f64 = 28.0;
const TOP_MARGIN: f64 = 14.0;
const BOTTOM_MARGIN: f64 = 28.0;
const TARGET_TICK_COUNT: f64 = 7.0;
/// The multiples of each power of ten that may be a tick or a tick interval.
const TICK_MULTIPLES: [f64; 3] = [1.0, 2.0, 5.0];

pub(super) struct Axis {
    /// Ascending. The first and the last are the ends of the axis.
    ticks: Vec<f64>,
    is_logarithmic: bool,
    unit: &'static str,
}

impl Axis {
    /// Returns an axis from 0 to at least `maximum`, with integer ticks.
    pub(super) fn new_linear(maximum: f64, unit: &'static str) -> Self {
        let step = iter_round_numbers(0).find(|step| step * TARGET_TICK_COUNT >= maximum).unwrap_or(maximum);
        let step_count = (maximum / step).ceil().max(1.0) as u32;
        Self { ticks: (0..=step_count).map(|index| f64::from(index) * step).collect(), is_logarithmic: false, unit }
    }

    /// Returns an axis from at most `minimum`, but not below 0.1, to at least `maximum`.
    pub(super) fn new_logarithmic(minimum: f64, maximum: f64, unit: &'static str) -> Self {
        let mut ticks: Vec<f64> = iter_round_numbers(minimum.clamp(0.1, 1000.0).log10().floor() as i32).collect();
        ticks.truncate(ticks.partition_point(|&tick| tick < maximum).max(1) + 1);
        Self { ticks, is_logarithmic: true, unit }
    }

    /// Maps `value` to the range from 0 to 1.
    fn normalize_value(&self, value: f64) -> f64 {
        let (first, last) = (self.ticks[0], self.ticks[self.ticks.len() - 1]);
        let value = value.clamp(first, last);
        if self.is_logarithmic { (value / first).ln() / (last / first).ln() } else { value / last }
    }

    fn format_tick(&self, tick: f64) -> String {
        let number = if tick == 0.0 || tick >= 1.0 { format_count(tick.round() as u64) } else { format!("{tick:.1}") };
        number + self.unit
    }
}

pub(super) struct Series {
    pub(super) label: &'static str,
    pub(super) css_class: &'static str,
    pub(super) points: Vec<(f64, f64)>,
}

/// A shaded interval of the x axis.
pub(super) struct Band {
    pub(super) tooltip: String,
    pub(super) start: f64,
    pub(super) end: f64,
}

pub(super) struct LineChart<'a> {
    pub(super) title: &'a str,
    pub(super) height: f64,
    pub(super) x_axis: Axis,
    pub(super) y_axis: Axis,
    pub(super) series: &'a [Series],
    pub(super) fault_bands: &'a [Band],
}

impl LineChart<'_> {
    pub(super) fn render_figure(&self) -> Markup {
        let bottom = self.height - BOTTOM_MARGIN;
        html! {
            figure {
                figcaption {
                    (self.title)
                    @for series in self.series.iter().filter(|series| !series.points.is_empty()) {
                        span.legend.(series.css_class) { (series.label) }
                    }
                    @if !self.fault_bands.is_empty() { span.legend.fault { "fault" } }
                }
                svg viewBox=(format!("0 0 {WIDTH} {}", self.height)) role="img" aria-label=(self.title) {
                    (self.render_faults())
                    @for &tick in &self.x_axis.ticks {
                        @let x = self.get_x(tick);
                        line.grid x1=(x) x2=(x) y1=(TOP_MARGIN) y2=(bottom) {}
                        text x=(x) y=(bottom + 19.0) text-anchor="middle" { (self.x_axis.format_tick(tick)) }
                    }
                    @for &tick in &self.y_axis.ticks {
                        @let y = self.get_y(tick);
                        line.grid x1=(LEFT_MARGIN) x2=(WIDTH - RIGHT_MARGIN) y1=(y) y2=(y) {}
                        text x=(LEFT_MARGIN - 8.0) y=(y) dy="4" text-anchor="end" { (self.y_axis.format_tick(tick)) }
                    }
                    @for series in self.series.iter().rev() {
                        polyline.series.(series.css_class) points=(self.format_points(&series.points)) {}
                        @if let [(x, y)] = series.points[..] {
                            circle.marker.(series.css_class) cx=(self.get_x(x)) cy=(self.get_y(y)) r="4" {}
                        }
                    }
                }
            }
        }
    }

    /// Shades the duration of each fault, and marks its start above the plot.
    fn render_faults(&self) -> Markup {
        html! {
            g.fault.bands {
                @for band in self.fault_bands {
                    @let x = self.get_x(band.start);
                    @let width = (self.get_x(band.end) - x).ceil();
                    rect x=(x) y=(TOP_MARGIN) width=(width) height=(self.height - TOP_MARGIN - BOTTOM_MARGIN) {
                        title { (band.tooltip) }
                    }
                }
            }
            @for band in self.fault_bands {
                rect.fault.marker x=(self.get_x(band.start)) y="4" width="2" height=(TOP_MARGIN - 4.0) {
                    title { (band.tooltip) }
                }
            }
        }
    }

    fn format_points(&self, points: &[(f64, f64)]) -> String {
        let mut coordinates: Vec<_> = points.iter().map(|&(x, y)| (self.get_x(x), self.get_y(y))).collect();
        coordinates.dedup_by_key(|(x, y)| (x.round(), y.round()));
        coordinates.iter().map(|(x, y)| format!("{x},{y}")).collect::<Vec<_>>().join(" ")
    }

    fn get_x(&self, value: f64) -> f64 {
        round_coordinate(LEFT_MARGIN + self.x_axis.normalize_value(value) * (WIDTH - LEFT_MARGIN - RIGHT_MARGIN))
    }

    fn get_y(&self, value: f64) -> f64 {
        let plot_height = self.height - TOP_MARGIN - BOTTOM_MARGIN;
        round_coordinate(TOP_MARGIN + (1.0 - self.y_axis.normalize_value(value)) * plot_height)
    }
}

/// Renders one bar for each entry, with its share of `total`.
pub(super) fn render_bars(entries: &[NamedAmount], total: f64, format_amount: impl Fn(f64) -> String) -> Markup {
    let total = total.max(f64::MIN_POSITIVE);
    let maximum = entries.iter().map(|entry| entry.amount).fold(f64::MIN_POSITIVE, f64::max);
    html! {
        table.bars {
            @for entry in entries {
                tr {
                    td { (entry.name) }
                    td.bar { div style=(format!("width:{:.1}%", 100.0 * entry.amount / maximum)) {} }
                    td.number { (format_amount(entry.amount)) }
                    td.number { (format_percent(entry.amount / total)) }
                }
            }
        }
    }
}

pub(super) fn round_coordinate(coordinate: f64) -> f64 {
    (coordinate * 10.0).round() / 10.0
}

/// Returns 1, 2, 5, 10, 20 and so on, times 10 to the power `first_exponent`.
fn iter_round_numbers(first_exponent: i32) -> impl Iterator<Item = f64> {
    (first_exponent..16).flat_map(|exponent| TICK_MULTIPLES.map(|multiple| multiple * 10f64.powi(exponent)))
}
