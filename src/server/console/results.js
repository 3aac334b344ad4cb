// A view's live chart and table.

import {Refusal, sleep, subscribe} from './api.js';
import {$, badge, color, compact, count, element, isNumeric, setChoices, table, textOf, time} from './dom.js';

const WINDOWS_KEPT = 30;
const GROUPS_KEPT = 50000;
const ROWS_SHOWN = 100;

const sum = (values) => values.reduce((a, b) => a + b, 0);
const COMBINERS = {
  'sum of groups': sum,
  'mean of groups': (values) => sum(values) / values.length,
  'greatest group': (values) => values.reduce((a, b) => Math.max(a, b)),
  'least group': (values) => values.reduce((a, b) => Math.min(a, b)),
};

let view = null;
let windows = new Map(); // By their end.
let chosenEnd = null;
let chosenGroup = null;
let following = null;
let drawing = false;

// Stripes tell an open window from a final one without colour.
function fill(status) {
  if (status !== 'provisional' && status !== 'incomplete') return color(status);
  const context = element('canvas', {width: 8, height: 8}).getContext('2d');
  context.strokeStyle = color(status);
  context.lineWidth = 1.5;
  context.stroke(new Path2D(`M-2 2l4-4M0 8l8-8M6 10l4-4${status === 'incomplete' ? 'M0 0l8 8' : ''}`));
  return context.createPattern(context.canvas, 'repeat');
}

const ordered = () => [...windows.values()].sort((a, b) => Date.parse(a.end) - Date.parse(b.end));

Chart.defaults.color = color('quiet');
Chart.defaults.borderColor = color('line');
const chart = new Chart($('#chart canvas'), {
  type: 'bar',
  data: {datasets: [{data: [], borderWidth: 1.5, minBarLength: 3, categoryPercentage: 0.95, maxBarThickness: 60}]},
  options: {
    animation: false,
    maintainAspectRatio: false,
    interaction: {mode: 'index', intersect: false},
    plugins: {legend: false, tooltip: {callbacks: {footer: ([{dataIndex}]) => ordered()[dataIndex]?.status}}},
    scales: {x: {grid: {display: false}, ticks: {maxRotation: 0, autoSkipPadding: 16}}, y: {ticks: {callback: compact}}},
    onClick: (_, [bar]) => {
      chosenEnd = bar ? ordered()[bar.index].end : null;
      redraw();
    },
  },
});

const isBound = ({name}) => name === 'window_start' || name === 'window_end';
const groupColumns = () => view.columns.filter((column) => column.identifies_group && !isBound(column));
const groupOf = (row) => groupColumns().map(({name}) => `${name} ${textOf(row[name])}`).join(', ');

function height(window) {
  const measure = $('#measure').value;
  const combine = COMBINERS[$('#combine').value];
  const rows = combine ? [...window.rows.values()] : [window.rows.get(chosenGroup) ?? {}];
  const values = rows.map((row) => Number(measure ? row[measure] ?? NaN : 1)).filter(Number.isFinite);
  if (values.length) return (combine ?? sum)(values);
  return window.status === 'failed' ? 0 : null;
}

function drawRows(window) {
  $('#follow').hidden = chosenEnd === null;
  $('#rows').className = `scroll ${window?.status ?? ''}`;
  if (!window) {
    $('#window').replaceChildren(view ? 'No window has rows yet.' : 'This table has no view yet. Make one with CREATE MATERIALIZED VIEW.');
    $('#rows').replaceChildren();
    return;
  }
  const measure = $('#measure').value;
  const rows = [...window.rows.values()].sort((a, b) => b[measure] - a[measure]).slice(0, ROWS_SHOWN);
  const facts = [
    window.rows.size >= GROUPS_KEPT ? `only its first ${count(GROUPS_KEPT)} groups are drawn` : `${count(window.rows.size)} rows`,
    rows.length < window.rows.size && `the greatest ${ROWS_SHOWN} below`,
    window.missingFeeds?.length && `closed without ${window.missingFeeds.join(', ')}`,
    window.error?.message,
  ];
  $('#window').replaceChildren(badge(window.status), ' ', element('b', {}, `${time(window.start)} to ${time(window.end)} UTC`),
    element('span', {className: 'note'}, ` · ${facts.filter(Boolean).join(' · ')}`));

  const columns = view.columns.filter((column) => !isBound(column));
  const shown = table(columns, rows.map((row) => columns.map(({name}) => row[name])));
  shown.tBodies[0].onclick = ({target}) => chooseGroup(groupOf(rows[target.closest('tr').sectionRowIndex]));
  $('#rows').replaceChildren(shown);
}

function chooseGroup(group) {
  chosenGroup = group;
  setChoices($('#combine'), [...Object.keys(COMBINERS), ...group ? [group] : []]);
  if (group) $('#combine').value = group;
  redraw();
}

function redraw() {
  if (drawing) return;
  drawing = true;
  setTimeout(() => {
    drawing = false;
    const all = ordered();
    chart.data.labels = all.map(({end}) => time(end));
    Object.assign(chart.data.datasets[0], {
      data: all.map(height),
      backgroundColor: all.map(({status}) => fill(status)),
      borderColor: all.map(({status}) => color(status)),
    });
    chart.update();
    drawRows(windows.get(chosenEnd) ?? all.at(-1));
  }, 150);
}

// A final replaces its window. A revision has only the rows that changed.
function apply(message) {
  const known = windows.get(message.window_end);
  const revises = ['provisional', 'incomplete'].includes(message.status) || (known?.more && known.status === message.status);
  const rows = (revises && known?.rows) || new Map();
  for (const row of message.removed) rows.delete(groupOf(row));
  for (const row of message.rows) {
    const group = groupOf(row);
    if (rows.size < GROUPS_KEPT || rows.has(group)) rows.set(group, row);
  }
  const {window_start: start, window_end: end, status, more, error, missing_feeds: missingFeeds} = message;
  windows.set(end, {start, end, status, more, error, missingFeeds, rows});
  if (windows.size > WINDOWS_KEPT) windows.delete(ordered()[0].end);
  redraw();
}

// Drops open windows that turned out to have no rows, and so got no final.
function applyProgress({watermark, final_through: through, waiting_for: waiting}) {
  for (const {end, status} of ordered()) {
    if (['provisional', 'incomplete'].includes(status) && Date.parse(end) <= Date.parse(through)) windows.delete(end);
  }
  $('#progress').className = 'note';
  $('#progress').textContent = `Watermark ${time(watermark)} · final through ${time(through)}${
    waiting.length ? ` · waiting for ${waiting.slice(0, 5).join(', ')}` : ''}`;
  redraw();
}

// Starts afresh after a failure, a chart's width before the watermark.
async function follow(watermark, signal) {
  while (!signal.aborted) {
    try {
      const history = (WINDOWS_KEPT - 5) * view.slide_seconds * 1000;
      const start = watermark() ? {from: new Date(Date.parse(watermark()) - history).toISOString()} : {};
      let first = true;
      for await (const message of subscribe({view: view.name, ...start}, signal)) {
        if (signal.aborted) return;
        if (first) windows = new Map();
        first = false;
        if (message.type === 'error') throw new Refusal(message.error.message);
        (message.type === 'window' ? apply : applyProgress)(message);
      }
    } catch (error) {
      if (signal.aborted) return;
      $('#progress').className = 'note bad';
      $('#progress').textContent = error instanceof Refusal ? error.message : 'The subscription was cut off. Trying again.';
    }
    await sleep(2000);
  }
}

// `next` is an entry of /v1/views, or nothing. `watermark` gives its table's newest.
export function showView(next, watermark) {
  if (following && JSON.stringify(next) === JSON.stringify(view)) return;
  following?.abort();
  following = new AbortController();
  view = next;
  windows = new Map();
  chosenEnd = null;
  const measures = view?.columns.filter((column) => !column.identifies_group && isNumeric(column.type)) ?? [];
  setChoices($('#measure'), measures.map(({name}) => name));
  $('#progress').textContent = '';
  chooseGroup(null);
  if (view) follow(watermark, following.signal);
}

$('#measure').onchange = redraw;
$('#combine').onchange = redraw;
$('#follow').onclick = () => {
  chosenEnd = null;
  redraw();
};
