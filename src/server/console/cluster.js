// The panels about one table and the nodes that hold it.

import {quoteName, quoteText, select} from './api.js';
import {$, badge, bytes, color, compact, count, duration, element, table, time} from './dom.js';

const SAMPLES_KEPT = 120;

class Tile {
  constructor(id, describe) {
    this.output = $(`#${id} output`);
    this.describe = describe;
    this.chart = new Chart($(`#${id} canvas`), {
      type: 'line',
      data: {datasets: [{data: [], fill: true, borderWidth: 1.5, pointRadius: 0,
        borderColor: color('final'), backgroundColor: `${color('final')}22`}]},
      options: {
        animation: false, maintainAspectRatio: false, events: [], plugins: {legend: false},
        scales: {x: {display: false, type: 'linear', bounds: 'data'}, y: {display: false, beginAtZero: true}},
      },
    });
  }

  add(value) {
    const {data} = this.chart.data.datasets[0];
    if (data.push({x: Date.now(), y: value}) > SAMPLES_KEPT) data.shift();
    this.output.value = value === null ? '–' : this.describe(value);
    this.chart.update();
  }

  clear() {
    this.chart.data.datasets[0].data = [];
  }
}

const tiles = {
  rate: new Tile('rate', compact),
  watermark: new Tile('watermark', duration),
  records: new Tile('records', count),
  backlog: new Tile('backlog', bytes),
};
let samples = [];

// `status` is a row of millrace.tables, and `now` the node's clock.
export function showFigures(status) {
  if (samples[0]?.table !== status.table_name) {
    samples = [];
    for (const tile of Object.values(tiles)) tile.clear();
  }
  const now = Date.parse(status.now);
  const records = Number(status.records);
  samples = [...samples.slice(-3), {table: status.table_name, now, records}];
  const [first] = samples;
  tiles.rate.add(now > first.now ? Math.max(0, 1000 * (records - first.records) / (now - first.now)) : null);
  tiles.watermark.add(status.watermark && (now - Date.parse(status.watermark)) / 1000);
  tiles.records.add(records);
  tiles.backlog.add(Number(status.merge_backlog_bytes));
}

function groupBy(rows, column) {
  const groups = new Map();
  for (const row of rows) groups.set(row[column], [...groups.get(row[column]) ?? [], row]);
  return groups;
}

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
export async function showNodes(tableName) {
  const [nodes, replicas] = await Promise.all([
    select('SELECT * FROM millrace.nodes ORDER BY node'),
    select(`SELECT node, partition_id, role FROM millrace.replicas WHERE table_name = ${quoteText(tableName)} ORDER BY partition_id`),
  ]);
  const byNode = groupBy(replicas, 'node');
  $('#nodes').replaceChildren(...nodes.map((node) => nodePanel(node, byNode.get(node.node) ?? [])));

  const partitions = [...groupBy(replicas, 'partition_id').values()];
  const leaderless = partitions.filter((some) => !some.some(({role}) => role === 'leader')).length;
  const short = partitions.filter((some) => some.some(({role}) => role === 'down' || role === 'recovering')).length;
  $('#partitions').className = leaderless ? 'note bad' : 'note';
  $('#partitions').textContent = `${partitions.length} partitions: ${leaderless} without a leader, ${short} short of a replica.`;

  const up = nodes.filter(({state}) => isUp(state)).length;
  $('#health').className = `badge ${up === nodes.length ? 'good' : 'failed'}`;
  $('#health').textContent = `${up} of ${nodes.length} nodes up`;
  return nodes;
}

export async function showFeeds(tableName) {
  const feeds = await select(`SELECT feed, state, progress, holds_watermark FROM millrace.feeds
    WHERE table_name = ${quoteText(tableName)} ORDER BY holds_watermark DESC, state DESC, progress, feed LIMIT 200`);
  const nameOf = ({feed}) => feed || 'unnamed writes';
  const holding = feeds.filter((feed) => feed.holds_watermark).map(nameOf);
  $('#holding').textContent = holding.length
    ? `The watermark waits for ${holding.slice(0, 5).join(', ')}${holding.length > 5 ? ' and others' : ''}.`
    : 'No feed holds the watermark.';
  $('#feeds').replaceChildren(table([{name: 'feed'}, {name: 'state'}, {name: 'progress'}, {name: ''}],
    feeds.map((feed) => [nameOf(feed), feed.state, time(feed.progress), feed.holds_watermark ? badge('provisional', 'holds') : ''])));
}

export async function showAside(tableName) {
  const recent = `FROM ${quoteName(`${tableName}_aside`)} WHERE aside_at > now() - interval '1 hour'`;
  const [reasons, newest] = await Promise.all([
    select(`SELECT aside_reason AS reason, count(*) AS n ${recent} GROUP BY 1 ORDER BY 2 DESC`),
    select(`SELECT * ${recent} ORDER BY aside_at DESC LIMIT 20`),
  ]);
  $('#reasons').textContent = `In the last hour: ${reasons.map(({reason, n}) => `${count(n)} ${reason}`).join(', ') || 'nothing'}.`;
  const rows = newest.map(({aside_at: at, aside_reason: reason, aside_feed: feed, aside_raw: raw, ...record}) =>
    [time(at), reason, feed, raw ?? record]);
  $('#aside').replaceChildren(rows.length ? table(['at', 'reason', 'feed', 'record'].map((name) => ({name})), rows) : '');
}
