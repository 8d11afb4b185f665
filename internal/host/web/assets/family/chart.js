// The face that draws a history, with uPlot.

/** @import { FaceMaker, Series, Tile } from "../../types.js" */
import { button, el, setText } from "../dom.js";
import { Refusal, SignedOut } from "../session.js";
import { callHost, pathOf } from "./reach.js";
import { moment, number, withUnit } from "./words.js";

const spans = ["hour", "day", "week", "month", "year"];
const height = 150;
const hues = [165, 32, 215, 325, 265, 85, 5, 190];
// A chart that is in sight is fetched again after this many milliseconds.
const life = 30000;
const dark = matchMedia("(prefers-color-scheme: dark)");

const colour = (/** @type {number} */ line, opacity = 1) => `hsl(${hues[line]} 55% ${dark.matches ? 60 : 38}% / ${opacity})`;
const themed = (/** @type {string} */ name) => () => getComputedStyle(document.body).getPropertyValue(name);

// withGaps adds a moment for each run of steps that have no value, where the line must break. A day can have 25 hours.
/** @param {number[]} times @param {number} step */
const withGaps = (times, step) => times.flatMap((time, i) => (times[i + 1] - time > 1.5 * step ? [time, time + step] : [time]));

// lone gives the rows of the values that have no neighbour, and so make no line.
/** @param {(number | null)[]} column */
const lone = (column) => [...column.keys()].filter((row) => column[row] !== null && (column[row - 1] ?? column[row + 1] ?? null) === null);

// tabulate gives each key and field a column, and each moment a row.
/** @param {Series} series */
function tabulate({ points, more, step }) {
  const nameOf = (/** @type {Series["points"][0]} */ { key, field }) => [key, field].filter(Boolean).join(" ");
  const all = [...new Set(points.map(nameOf))].sort();
  const names = all.slice(0, hues.length);
  const drawn = points.filter((point) => names.includes(nameOf(point)));
  const rows = new Map(withGaps([...new Set(drawn.map((point) => seconds(point.time)))], step).map((time, row) => [time, row]));
  /** @type {(number | null)[][]} */
  const columns = names.map(() => Array(rows.size).fill(null));
  for (const point of drawn) columns[names.indexOf(nameOf(point))][rows.get(seconds(point.time)) ?? 0] = point.value;
  return {
    names,
    columns,
    times: [...rows.keys()],
    low: Math.min(...drawn.map((point) => point.min)),
    high: Math.max(...drawn.map((point) => point.max)),
    partial: more || all.length > names.length,
  };
}

// A line is drawn as flat if its first four digits could not tell its ends apart.
/** @param {number} min @param {number} max @returns {import("uplot").Range.MinMax} */
function around(min, max) {
  const margin = Math.max(1, Math.abs(max) / 1000);
  return max - min <= Math.abs(max) * 1e-4 ? [min - margin, max + margin] : window.uPlot.rangeNum(min, max, 0.1, true);
}

// uPlot would add up steps, and never ends if its rounding takes one back.
/** @param {number} min @param {number} max @param {number} step */
function ticksWithin(min, max, step) {
  const first = Math.ceil(min / step);
  return Array.from({ length: Math.min(Math.floor(max / step) - first + 1, height) }, (_, i) => (first + i) * step);
}

const keptSince = (/** @type {Series} */ { kept_since: time }) => (time ? `, but what came before ${moment(Date.parse(time))} is no longer kept` : "");

const seconds = (/** @type {string} */ time) => Date.parse(time) / 1000;

/** @param {Tile} tile @param {Series} series @param {HTMLElement} area @param {HTMLElement} caption @param {HTMLElement} legend */
function plot(tile, series, area, caption, legend) {
  const { names, columns, times, low, high, partial } = tabulate(series);
  const describe = (/** @type {number | null | undefined} */ row) => {
    const picked = typeof row === "number";
    const lines = names.map((name, line) => {
      const [dot, value] = [el("span.dot"), picked ? columns[line][row] : null];
      dot.style.background = colour(line);
      return (names.length > 1 || value !== null) && el("span", dot, names.length > 1 && el("bdi", name), " ", value !== null && el("b", withUnit(tile, number(tile, value))));
    });
    const summary = `${number(tile, low)} to ${withUnit(tile, number(tile, high))}${partial ? ", of the part that fits" : ""}${keptSince(series)}`;
    caption.replaceChildren(el("p", el("span", picked ? moment(times[row] * 1000) : summary), names.length === 1 && lines));
    legend.replaceChildren(...(names.length > 1 ? lines.filter((line) => line !== false) : []));
  };
  // The row at which a line breaks has no reading, so the nearer of its neighbours stands in.
  const readingAt = (/** @type {import("uplot")} */ chart) => {
    const { idx: row, left = 0 } = chart.cursor;
    if (typeof row !== "number" || columns.some((column) => column[row] !== null)) return row;
    return chart.posToVal(left, "x") < (times[row - 1] + times[row + 1]) / 2 ? row - 1 : row + 1;
  };
  const axis = { stroke: themed("--quiet"), font: `11px ${getComputedStyle(document.body).fontFamily}`, ticks: { show: false }, gap: 4 };
  const format = (/** @type {number} */ step) => /** @type {Intl.DateTimeFormatOptions} */ (step < 86400 ? { timeStyle: "short" } : { month: "short", day: "numeric" });
  describe(null);
  return new window.uPlot(
    {
      width: area.clientWidth,
      height,
      padding: [8, 24, 0, 0], // The last time may stand at the very edge.
      legend: { show: false },
      cursor: { y: false, drag: { x: false, y: false } },
      scales: { x: { range: [Math.min(seconds(series.since), times[0]), seconds(series.end)] }, y: { range: (_, min, max) => around(min, max) } },
      axes: [
        { ...axis, size: 22, space: 70, grid: { show: false }, values: (_, ticks, _axis, _space, step) => ticks.map((tick) => new Date(tick * 1000).toLocaleString(undefined, format(step))) },
        { ...axis, size: (_, labels) => Math.max(40, ...(labels ?? []).map((label) => 7 * label.length + 4)), space: 28, splits: (_, _axis, min, max, step) => ticksWithin(min, max, step), grid: { stroke: themed("--line"), width: 1 }, values: (_, ticks) => ticks.map((tick) => tick.toLocaleString(undefined, { notation: "compact", maximumSignificantDigits: 8 })) },
      ],
      series: [{}, ...names.map((_, line) => ({ stroke: () => colour(line), fill: () => colour(line, names.length > 1 ? 0 : 0.12), width: 2, points: { show: false, filter: () => lone(columns[line]), size: 5, fill: () => colour(line) } }))],
      hooks: { setCursor: [(chart) => describe(readingAt(chart))] },
    },
    [times, ...columns],
    area,
  );
}

/** @type {FaceMaker} */
export function chart(tile) {
  const [area, caption, legend] = [el("div.plot"), el("div.caption"), el("div.legend")];
  /** @type {import("uplot") | null} */
  let drawn = null;
  let [span, due, inSight, requests] = ["day", 0, false, 0];

  const clear = (remark = "") => {
    drawn?.destroy();
    drawn = null;
    area.replaceChildren(el("p.none", remark));
    setText(caption, "");
    setText(legend, "");
  };
  const tabs = spans.map((each) =>
    button(each, () => {
      [span, due] = [each, 0];
      clear();
      refresh();
    }),
  );
  async function refresh() {
    tabs.forEach((tab, i) => (tab.ariaPressed = String(spans[i] === span)));
    if (!inSight || Date.now() < due) return;
    due = Date.now() + life;
    const request = ++requests;
    /** @type {Series | Error} */
    const series = await callHost(`${pathOf(tile)}/chart?span=${span}`).then((response) => response.json()).catch((error) => error);
    if (request !== requests) return;
    // A link that is opened without a majority may fetch no chart. The poll tells of a sign-in that has really ended.
    if (series instanceof Refusal && !series.passing && !(series instanceof SignedOut)) clear(series.message);
    else if (series instanceof Error) {
      due = 0;
      if (!drawn) clear("Not known");
    } else if (!series.points.length) clear(`Nothing in the last ${span}${keptSince(series)}`);
    else {
      clear();
      drawn = plot(tile, series, area, caption, legend);
    }
  }

  const sight = new IntersectionObserver((entries) => {
    inSight = entries.at(-1)?.isIntersecting ?? false;
    refresh();
  }, { rootMargin: "100%" });
  const size = new ResizeObserver(() => area.clientWidth && drawn?.setSize({ width: area.clientWidth, height }));
  const recolour = () => drawn?.redraw(false, true);
  sight.observe(area);
  size.observe(area);
  dark.addEventListener("change", recolour);
  return {
    below: el("div", caption, area, legend, el("div.spans", tabs)),
    show: refresh,
    close() {
      sight.disconnect();
      size.disconnect();
      dark.removeEventListener("change", recolour);
      requests++;
      clear();
    },
  };
}
