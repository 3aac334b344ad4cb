// A view's live chart and table.

import {recall, remember} from './address.js';
import {Refusal} from './api.js';
import {$, badge, clear, color, compact, count, element, note, onNewColors, precise, release, setChoices, show, table, time} from './dom.js';
import {CLOSED_KEPT, Follower} from './follower.js';
import {faultOf, matcher, searchFor} from './search.js';
import {ROWS_SHOWN, greatest, isOpen, keysOf, measuresOf} from './window.js';

const OPEN_DRAWN = 60;
const GAP_DRAWN = 30;
const GAP = '⋯';
const MONTH_SECONDS_MIN = 28 * 86400;

const COMBINERS = {
  'sum of groups': ({sum}) => sum,
  'mean of groups': ({sum, count: rows}) => sum / rows,
  'greatest group': ({most}) => most,
  'least group': ({least}) => least,
};

const LOOK_BACK_FACTOR = 10;

let view = null;
let whyNoView = '';
let slidesBack = CLOSED_KEPT;
let follower = null;
let followedSearch = ''; // The follower keeps only the rows that this finds.
let wanted = () => true;
let slots = []; // Of the chart: {label, window}
let chosenEnd = null;
let drawing = false;

const statusOf = (window) => (window?.isOutdated ? 'changed' : window?.error ? 'failed' : window?.status);

// Stripes tell an open window from a final one without colour.
function fill(status) {
  if (status === 'changed') return 'transparent';
  if (!isOpen(status)) return color(status);
  const context = element('canvas', {width: 8, height: 8}).getContext('2d');
  context.strokeStyle = color(status);
  context.lineWidth = 1.5;
  context.stroke(new Path2D(`M-2 2l4-4M0 8l8-8M6 10l4-4${status === 'incomplete' ? 'M0 0l8 8' : ''}`));
  return context.createPattern(context.canvas, 'repeat');
}

function choose(window) {
  chosenEnd = window?.end ?? null;
  release($('#detail'));
  redraw();
}

const chart = new Chart($('#chart canvas'), {
  type: 'bar',
  data: {datasets: [{data: [], borderWidth: 1.5, minBarLength: 3, categoryPercentage: 0.95, maxBarThickness: 60}]},
  options: {
    animation: false,
    maintainAspectRatio: false,
    interaction: {mode: 'index', intersect: false},
    plugins: {
      legend: false,
      tooltip: {callbacks: {label: ({raw}) => (raw === null ? '' : precise(raw)), footer: ([bar]) => statusOf(slots[bar?.dataIndex]?.window)}},
    },
    scales: {x: {grid: {display: false}, ticks: {maxRotation: 0, autoSkipPadding: 16}}, y: {ticks: {callback: compact}}},
    onClick: (_, [bar]) => choose(slots[bar?.index]?.window),
  },
});

function takeColors() {
  for (const {ticks, grid} of Object.values(chart.options.scales)) {
    ticks.color = color('quiet');
    grid.color = grid.borderColor = color('line');
  }
  redraw();
}

// Exact enough to tell the view's windows apart.
const edge = (timestamp, withDate = view.slide_seconds >= 86400) =>
  time(timestamp, {withDate, withFraction: !Number.isInteger(Number(view.slide_seconds))});

function period(start, end) {
  const crossesDays = start.split('T')[0] !== end.split('T')[0];
  return `${edge(start, crossesDays)} to ${edge(end, crossesDays)} UTC`;
}

const slidesBetween = (earlier, later) => Math.round((Date.parse(later) - Date.parse(earlier)) / (view.slide_seconds * 1000));

// Each window without rows gets a slot too, but for a long run of them. Months differ in length, and so do days
// when the clocks change, so the page cannot tell where those end.
function emptySlots(after, before, missing = slidesBetween(after, before) - 1) {
  const [first, slide] = [Date.parse(after), view.slide_seconds * 1000];
  const areEven = view.slide_seconds < MONTH_SECONDS_MIN && Math.abs(first + (missing + 1) * slide - Date.parse(before)) < 1;
  const labels = missing > GAP_DRAWN ? ['', GAP, ''] : Array.from({length: missing},
    (_, n) => (areEven ? edge(new Date(first + (n + 1) * slide).toISOString()) : ''));
  return labels.map((label) => ({label}));
}

function slotsFor(windows) {
  const hidden = new Set(windows.filter((window) => window.isOpen).slice(0, -OPEN_DRAWN));
  return windows.filter((window) => !hidden.has(window)).flatMap((window, index, drawn) => {
    const last = drawn[index - 1]?.end;
    const followsHidden = hidden.has(windows[windows.indexOf(window) - 1]);
    const gap = last ? emptySlots(last, window.end, followsHidden ? Infinity : undefined) : [];
    return [...gap, {label: edge(window.end), window}];
  });
}

// The end of the last window on the chart, if there are newer finals and none of them has rows.
function quietSince() {
  const last = drawnWindows().at(-1)?.end;
  return Date.parse(follower?.through) > Date.parse(last) ? last : null;
}

// So that the last bar does not pass for the newest result.
function trailingSlots() {
  const since = quietSince();
  return since ? [...emptySlots(since, follower.through), {label: edge(follower.through)}] : [];
}

function height(window) {
  if (!window || window.more) return null;
  const summary = window.summary($('#measure').value, wanted);
  if (summary.count) return COMBINERS[$('#combine').value](summary);
  return window.error ? 0 : null;
}

function describe(window, shown) {
  const total = window.summary('', wanted).count;
  const facts = window.error ? [window.error.message] : [
    window.unknown ? 'too many groups to follow until it is final: search for some'
      : `${count(total)} ${total === 1 ? 'row' : 'rows'}${$('#search').value ? ' found' : ''}`,
    window.isOutdated && 'these are the old rows, and the new ones are being read',
    shown < total && `the greatest ${ROWS_SHOWN} below`,
    window.missingFeeds?.length && `closed without ${window.missingFeeds.join(', ')}`,
    !total && faultOf($('#search').value, view.columns),
  ];
  return element('p', {id: 'window'}, window.error && window.isOpen ? badge('failed', 'failed so far') : badge(statusOf(window)), ' ',
    element('b', {}, period(window.start, window.end)),
    element('span', {className: 'note'}, ` · ${facts.filter(Boolean).join(' · ')}`));
}

function describeNoWindow() {
  if (!view) return [whyNoView];
  if (chosenEnd) return [`The chosen window, to ${edge(chosenEnd)} UTC, is no longer on the chart.`];
  if (!follower.isCurrent) return ['Reading the view’s windows…'];
  if (!quietSince()) return [follower.from ? `No window has rows since ${time(follower.from)} UTC.` : 'No window has rows yet.'];
  return [badge('final'), ' ', element('b', {}, `No rows from ${period(quietSince(), follower.through)}`),
    element('span', {className: 'note'}, ' · click a bar for earlier ones')];
}

function drawRows(window) {
  $('#follow').hidden = chosenEnd === null;
  $('#older').hidden = !follower?.hasRoomForOlder;
  if (!window) return show($('#detail'), element('p', {id: 'window'}, ...describeNoWindow()), element('div', {id: 'rows'}));
  const rows = greatest(window.rows(wanted), $('#measure').value);
  const columns = view.columns.filter(({role}) => role !== 'window');
  const shown = table(columns, rows.map((row) => columns.map(({name}) => row[name])));
  for (const line of keysOf(view).length ? shown.tBodies[0].rows : []) {
    line.dataset.search = searchFor(rows[line.sectionRowIndex], keysOf(view));
    line.tabIndex = line.sectionRowIndex ? -1 : 0;
  }
  show($('#detail'), describe(window, rows.length), element('div', {id: 'rows', className: `scroll ${statusOf(window)}`}, shown));
}

const drawnWindows = () => slots.flatMap(({window}) => window ?? []);

function shownWindow() {
  const windows = drawnWindows();
  if (chosenEnd) return windows.find(({end}) => end === chosenEnd);
  return quietSince() ? null : windows.findLast(({unknown, more}) => !unknown && !more) ?? windows.at(-1);
}

function redraw() {
  if (drawing) return;
  drawing = true;
  setTimeout(() => {
    drawing = false;
    slots = slotsFor(follower?.windows ?? []);
    const statuses = slots.map(({window}) => statusOf(window) ?? 'final');
    chart.data.labels = [...slots, ...trailingSlots()].map(({label}) => label);
    Object.assign(chart.data.datasets[0], {
      data: slots.map(({window}) => height(window)),
      backgroundColor: statuses.map(fill),
      borderColor: slots.map(({window}, index) => color(window?.end === chosenEnd ? 'text' : statuses[index])),
    });
    chart.update();
    drawRows(shownWindow());
  }, 150);
}

const listener = {
  changed: redraw,
  progressed({watermark, final_through: through, waiting_for: waiting}) {
    $('#results').classList.remove('stale');
    // A feed holds back the watermark, and so is not why a view's finals trail that.
    const [feeds, others] = [true, false].map((wanted) => waiting.filter((cause) => cause.startsWith('feed ') === wanted));
    const waits = (causes) => (causes.length ? `, waiting for ${causes.slice(0, 5).join(', ')}` : '');
    note($('#progress'), `Watermark ${time(watermark)}${waits(feeds)} · final through ${time(through)}${waits(others)}`);
  },
  failed(error) {
    $('#results').classList.add('stale');
    const fault = error.name === 'TimeoutError' ? 'has gone silent' : 'was cut off';
    note($('#progress'), error instanceof Refusal ? error.message : `The subscription ${fault}. Trying again.`, 'bad');
  },
};

function follow(search) {
  follower?.stop();
  followedSearch = search;
  follower = view && new Follower(view, matcher(search, keysOf(view)), slidesBack, listener);
}

// Looks among the rows at hand, if those are all that there are.
function search() {
  const text = $('#search').value.trim();
  remember('search', text);
  release($('#detail'));
  wanted = matcher(text, view ? keysOf(view) : []);
  if (text !== followedSearch && (followedSearch || follower?.windows.some(({keepsAllRows}) => !keepsAllRows))) follow(text);
  redraw();
}

// `next` is an entry of /v1/views, or else `why` says why there is none.
export function showView(next, why) {
  if (JSON.stringify(next ?? null) === JSON.stringify(view) && (view || why === whyNoView)) return;
  whyNoView = why;
  const isFirst = !view && next?.name === recall('view');
  const isSame = view && next?.id === view.id; // It was renamed or replaced.
  view = next ?? null;
  clear($('#detail'));
  if (!isSame) [chosenEnd, slidesBack] = [null, CLOSED_KEPT];
  setChoices($('#measure'), view ? measuresOf(view) : []);
  if (!isSame) $('#search').value = isFirst ? recall('search') : '';
  $('#search').hidden = !view || !keysOf(view).length;
  note($('#progress'), '');
  $('#results').classList.remove('stale');
  follow($('#search').value);
  if (!view) return redraw();
  search();
}

function searchForRow({target}) {
  const line = target.closest('tr[data-search]');
  if (!line || !getSelection().isCollapsed || target.closest('details')) return;
  $('#search').value = line.dataset.search;
  search();
}

takeColors();
onNewColors(takeColors);
setChoices($('#combine'), Object.keys(COMBINERS));
for (const select of [$('#measure'), $('#combine')]) select.addEventListener('change', redraw);
let typing;
$('#search').oninput = () => {
  clearTimeout(typing);
  typing = setTimeout(search, 300);
};
$('#follow').onclick = () => choose(null);
$('#older').onclick = () => {
  slidesBack *= LOOK_BACK_FACTOR;
  follow(followedSearch);
  redraw();
};
$('#detail').onclick = searchForRow;
$('#detail').onkeydown = (event) => {
  const next = {ArrowDown: event.target.nextElementSibling, ArrowUp: event.target.previousElementSibling}[event.key];
  if (event.key === 'Enter') searchForRow(event);
  if (!next?.dataset.search) return;
  event.preventDefault();
  next.focus();
};
$('#chart canvas').onkeydown = ({key}) => {
  const step = {ArrowLeft: -1, ArrowRight: 1}[key];
  const windows = drawnWindows();
  const place = quietSince() && !chosenEnd ? windows.length : windows.indexOf(shownWindow());
  if (step) choose(windows[Math.max(0, place + step)]);
};
