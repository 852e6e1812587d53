// A bar for each period. Time runs from left to right in every language, as on a spreadsheet's chart.

import { html } from "../../libraries.js";
import { formatCount, formatPeriod, getText } from "../../strings.js";

const HEIGHT = 100;
/** The strip below the bars shows which share of the camps each total includes. */
const STRIP_TOP = 106;
const STRIP_HEIGHT = 14;
/** The share of a period's width that its bar leaves empty on each side. */
const BAR_MARGIN = 0.1;
/** A few periods do not fill the whole width. */
const MIN_SLOT_COUNT = 7;

/**
 * @param {number} index
 * @param {number} bottom
 * @param {number} height
 */
function traceBar(index, bottom, height) {
  return `M${index + BAR_MARGIN} ${bottom}v${-height}h${1 - 2 * BAR_MARGIN}v${height}z`;
}

/**
 * @param {{period: string, value: number | null, share: number}[]} points `value` is null if no camp has given one.
 * @param {string} selectedPeriod
 * @param {(period: string) => void} selectPeriod
 */
export function renderPlot(points, selectedPeriod, selectPeriod) {
  const [slotCount, maximum] = [
    Math.max(points.length, MIN_SLOT_COUNT),
    Math.max(1, ...points.map(({ value }) => value ?? 0)),
  ];
  const firstSlot = slotCount - points.length;
  const tracePoints = (/** @type {(point: (typeof points)[0], slot: number) => string | false} */ trace) =>
    points.map((point, index) => trace(point, firstSlot + index) || "").join("");
  // A zero is a line, unlike an unknown total.
  const traceValues = (/** @type {boolean} */ isComplete) =>
    tracePoints(
      ({ value, share }, slot) =>
        value !== null &&
        (share === 1) === isComplete &&
        traceBar(slot, HEIGHT, Math.max(1, (HEIGHT * value) / maximum)),
    );
  const handleClick = (/** @type {MouseEvent & {currentTarget: Element}} */ event) => {
    const { left, width } = event.currentTarget.getBoundingClientRect();
    const point = points[Math.floor(((event.clientX - left) / width) * slotCount) - firstSlot];
    if (point) selectPeriod(point.period);
  };
  const bottom = STRIP_TOP + STRIP_HEIGHT;
  return html`<figure id="plot">
    <small dir="ltr" class="scale">${formatCount(maximum)}</small>
    <svg viewBox="0 0 ${slotCount} ${bottom}" preserveAspectRatio="none" aria-hidden="true" @click=${handleClick}>
      <path
        class="selected"
        d=${tracePoints(({ period }, slot) => period === selectedPeriod && `M${slot} 0h1V${bottom}h-1z`)}
      />
      <path class="complete" d=${traceValues(true)} />
      <path class="partial" d=${traceValues(false)} />
      <path class="track" d=${tracePoints((_, slot) => traceBar(slot, bottom, STRIP_HEIGHT))} />
      <path class="share" d=${tracePoints(({ share }, slot) => traceBar(slot, bottom, STRIP_HEIGHT * share))} />
    </svg>
    <small dir="ltr" class="axis">
      <bdi>${firstSlot === 0 ? formatPeriod(points[0].period) : ""}</bdi>
      <bdi>${formatPeriod(points[points.length - 1].period)}</bdi>
    </small>
    <figcaption class="muted">${getText("form.plot_hint")}</figcaption>
  </figure>`;
}
