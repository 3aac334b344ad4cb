// The panels about one table and the nodes that hold it.

import {quoteText, select} from './api.js';
import {$, badge, bytes, clear, color, compact, count, duration, element, note, onNewColors, show, table, time} from './dom.js';

const SAMPLES_KEPT = 120;
const FEEDS_LISTED = 200;

class Tile {
  constructor(id, describe) {
    this.output = $(`#${id} output`);
    this.describe = describe;
    this.chart = new Chart($(`#${id} canvas`), {
      type: 'line',
      data: {datasets: [{data: [], fill: true, borderWidth: 1.5, pointRadius: 0}]},
      options: {
        animation: false, maintainAspectRatio: false, events: [], plugins: {legend: false},
        scales: {x: {display: false, type: 'linear', bounds: 'data'}, y: {display: false, beginAtZero: true}},
      },
    });
    this.takeColors();
    onNewColors(() => this.takeColors());
  }

  takeColors() {
    Object.assign(this.chart.data.datasets[0], {borderColor: color('final'), backgroundColor: `${color('final')}22`});
    this.chart.update();
  }

  // `value` is null if there is none, and undefined if it cannot be known.
  add(value) {
    const {data} = this.chart.data.datasets[0];
    if (data.push({x: Date.now(), y: value ?? null}) > SAMPLES_KEPT) data.shift();
    show(this.output, value === undefined ? 'unavailable' : value === null ? '–' : this.describe(value));
    this.chart.update();
  }

  clear() {
    this.chart.data.datasets[0].data = [];
    this.add(null);
  }
}

const tiles = {
  rate: new Tile('rate', compact),
  watermark: new Tile('watermark', duration),
  records: new Tile('records', count),
  backlog: new Tile('backlog', bytes),
};
let chosenName;
let tableName = ''; // Empty unless the user may read it.
let samples = [];
let leaderless = 0;
let clockAnswers = true;
let suspended = [];

export function showNoFigures() {
  samples = [];
  for (const tile of Object.values(tiles)) tile.add(undefined);
}

// Clears what was shown of another table. `whyNone` is empty if there is one and the user may read it.
export function showTable(name, whyNone) {
  const mayRead = !whyNone;
  if (!name) note($('#holding'), whyNone);
  if (name === chosenName && (mayRead ? name : '') === tableName) return;
  [chosenName, tableName] = [name, mayRead ? name : ''];
  [samples, leaderless, clockAnswers, suspended] = [[], 0, true, []];
  for (const part of document.querySelectorAll('#holding, #feeds, #partitions, output')) clear(part);
  for (const tile of Object.values(tiles)) tile.clear();
  note($('#holding'), whyNone);
}

// `status` is a row of millrace.tables, and `now` the node's clock.
export function showFigures(status) {
  const now = Date.parse(status.now);
  const records = Number(status.records);
  samples = leaderless ? [] : [...samples.slice(-3), {now, records}];
  const [first] = samples;
  const rate = now > first?.now ? Math.max(0, 1000 * (records - first.records) / (now - first.now)) : null;
  const ifLed = (value) => (leaderless || status.records === null ? undefined : value); // Null under a row policy.
  tiles.rate.add(ifLed(rate));
  tiles.records.add(ifLed(records));
  tiles.backlog.add(ifLed(Number(status.merge_backlog_bytes)));
  tiles.watermark.add(clockAnswers ? status.watermark && (now - Date.parse(status.watermark)) / 1000 : undefined);
}

const groupBy = (rows, column) => Map.groupBy(rows, (row) => row[column]);

function nodePanel({node, zone, state}, replicas) {
  const leads = replicas.filter(({role}) => role === 'leader').length;
  const squares = replicas.map(({role, partition_id: id}) => element('i', {className: role, title: `Partition ${id}: ${role}`}));
  return element('div', {className: 'node'},
    element('div', {className: 'bar'},
      element('b', {}, node), badge(isUp(state) ? 'good' : 'failed', state),
      element('span', {className: 'note'}, `${zone ? `zone ${zone} · ` : ''}leads ${leads} of its ${replicas.length}`)),
    element('div', {className: 'replicas'}, ...squares));
}

const isUp = (state) => !['down', 'lost'].includes(state);

// Returns the nodes.
export async function showNodes() {
  const name = tableName;
  const [nodes, replicas] = await Promise.all([
    select('SELECT * FROM millrace.nodes ORDER BY node'),
    select(`SELECT node, partition_id, role FROM millrace.replicas WHERE table_name = ${quoteText(tableName)} ORDER BY partition_id`),
  ]);
  if (name !== tableName) return nodes;
  const byNode = groupBy(replicas, 'node');
  show($('#nodes'), ...nodes.map((node) => nodePanel(node, byNode.get(node.node) ?? [])));

  const partitions = [...groupBy(replicas, 'partition_id').values()];
  leaderless = partitions.filter((some) => !some.some(({role}) => role === 'leader')).length;
  const short = partitions.filter((some) => some.some(({role}) => role === 'down' || role === 'recovering')).length;
  const counted = `${partitions.length} partition${partitions.length === 1 ? '' : 's'}`;
  const summary = `${counted}: ${leaderless} without a leader, ${short} short of a replica.`;
  note($('#partitions'), tableName ? summary : '', leaderless ? 'bad' : '');

  const up = nodes.filter(({state}) => isUp(state)).length;
  $('#health').className = `badge ${up === nodes.length ? 'good' : 'failed'}`;
  $('#health').textContent = `${up} of ${nodes.length} nodes up`;
  return nodes;
}

// Rows about the table, or nothing if there is none or another was chosen meanwhile.
async function selectForTable(query) {
  const name = tableName;
  const rows = name && await select(query);
  return name === tableName && rows;
}

// For showFeeds(). With thousands of views, this is too dear to ask as often.
export async function findSuspended() {
  suspended = await selectForTable(`SELECT view_name, suspended_for FROM millrace.views
    WHERE table_name = ${quoteText(tableName)} AND suspended_for IS NOT NULL ORDER BY cpu_seconds DESC`) || [];
}

export async function showFeeds() {
  const ofTable = `WHERE table_name = ${quoteText(tableName)}`;
  const [feeds, shards] = await Promise.all([
    selectForTable(`SELECT feed, state, progress, holds_watermark, slowed_by, slowed_at, extract(epoch FROM waiting) AS waiting,
      count(*) OVER () AS total
      FROM millrace.feeds ${ofTable} ORDER BY holds_watermark DESC, slowed_by, state DESC, progress, feed LIMIT ${FEEDS_LISTED}`),
    selectForTable(`SELECT extract(epoch FROM max(finals_behind)) AS behind FROM millrace.shards ${ofTable}`),
  ]);
  if (!feeds || !shards) return;
  clockAnswers = feeds[0]?.state !== 'unavailable';
  if (!clockAnswers) {
    note($('#holding'), 'The feeds are unavailable: the clock of the table has no majority.', 'bad');
    return show($('#feeds'));
  }
  const holding = feeds.filter((feed) => feed.holds_watermark).map(({feed}) => feed);
  const held = holding.length
    ? `The watermark waits for ${holding.slice(0, 5).join(', ')}${holding.length > 5 ? ' and others' : ''}.`
    : 'No feed holds the watermark.';
  const behind = Number(shards[0].behind);
  note($('#holding'), [
    held,
    behind >= 1 && `Finals are ${duration(behind)} behind it.`,
    suspended.length && `Suspended: ${suspended.slice(0, 5).map((view) => `${view.view_name} (lack of ${view.suspended_for})`).join(', ')}${
      suspended.length > 5 ? ` and ${count(suspended.length - 5)} more` : ''}.`,
    feeds[0]?.total > feeds.length && `The first ${feeds.length} of ${count(feeds[0].total)} feeds are listed.`,
  ].filter(Boolean).join(' '));
  const slowdown = ({slowed_by: cause, slowed_at: node, waiting}) =>
    (cause ? `${cause} at ${node}, for ${duration(Number(waiting))}` : '');
  const rows = feeds.map((feed) =>
    [feed.feed, feed.state, time(feed.progress), feed.holds_watermark ? badge('provisional', 'holds') : '', slowdown(feed)]);
  show($('#feeds'), rows.length ? table(['feed', 'state', 'progress', '', 'slowed by'].map((name) => ({name})), rows) : '');
}
