// The panel of the records that a table has set aside.

import {containing, quoteName, quoteText, select, sql} from './api.js';
import {$, bindField, clear, count, note, release, show, table, time} from './dom.js';

const LISTED_AT_FIRST = 20;

// By reason, for the rows that have no cause of their own.
const CAUSES = {
  invalid: 'It could not be parsed',
  late: 'Its time was before allowed_lateness or frozen_before',
  future: 'Its time was more than max_ahead past the clock',
  expired: 'Its time was further back than the retention',
  conflict: 'Its key was already saved with other values',
  replaced: 'A correction replaced these values',
  deleted: 'It was deleted',
};

let tableName = ''; // Empty unless the user may read it.
let listed = LISTED_AT_FIRST;
let asked = 0; // Counts what the user has asked for, so that an answer to something earlier is dropped.

// `whyNone` is empty if there is such a table and the user may read it.
export function chooseAside(name, whyNone) {
  if (tableName !== (whyNone ? '' : name)) {
    [tableName, listed] = [whyNone ? '' : name, LISTED_AT_FIRST];
    for (const part of ['#aside', '#reasons']) clear($(part));
    $('#more').hidden = true;
    askAgain();
  }
  if (whyNone) note($('#reasons'), whyNone);
}

const SHOWN_CAUSE = `CASE WHEN aside_cause IS NULL THEN CASE aside_reason ${
  Object.entries(CAUSES).map(([reason, cause]) => `WHEN ${quoteText(reason)} THEN ${quoteText(cause)}`).join(' ')} END END`;
const shownTime = ({name}) => `replace(replace(${quoteName(name)}::text, ' ', 'T'), '+00', 'Z')`;

async function filterOf(relation) {
  const [reason, feed, search] = ['reason', 'feed', 'search'].map((name) => $(`#aside-${name}`).value);
  const columns = search ? (await sql(`SELECT * FROM ${relation} LIMIT 0`, AbortSignal.timeout(12000))).columns : [];
  const times = columns.filter(({type}) => type.startsWith('timestamp')).map(shownTime);
  // A plain number would be found in the time of nearly any row.
  const asShown = (word) => [SHOWN_CAUSE, ...(/\d[-:]\d/.test(word) ? times : [])];
  return [
    reason && `aside_reason = ${quoteText(reason)}`,
    feed && containing(feed, ['aside_feed']),
    search && containing(search, columns.map(({name}) => name).filter((name) => name !== 'aside_at'), asShown),
  ].filter(Boolean).join(' AND ');
}

// Only the catalog knows which part of a name with a dot or a quote is the schema.
async function asideOf(key) {
  const [parts] = /^"|\./.test(key) ? await select(`SELECT nspname AS schema, relname AS name
    FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relfullname = ${quoteText(key)}`) : [];
  const {schema, name} = parts ?? {schema: 'public', name: key};
  return `${quoteName(schema)}.${quoteName(`${name}_aside`)}`;
}

export async function showAside() {
  if (!tableName) return;
  const [question, period] = [asked, $('#aside-period').value];
  const relation = await asideOf(tableName);
  const filter = await filterOf(relation);
  const found = `FROM ${relation} WHERE aside_at > now() - interval ${quoteText(`1 ${period}`)} AND ${filter || 'true'}`;
  const [reasons, newest] = await Promise.all([
    select(`SELECT aside_reason AS reason, count(*) AS n ${found} GROUP BY 1 ORDER BY 2 DESC`),
    select(`SELECT * ${found} ORDER BY aside_at DESC LIMIT ${listed + 1}`),
  ]);
  if (question !== asked) return;
  const counts = reasons.map(({reason, n}) => `${count(n)} ${reason}`).join(', ') || 'nothing';
  note($('#reasons'), `In the last ${period}${filter ? ', with these filters' : ''}: ${counts}.`);
  const rows = newest.slice(0, listed).map(({aside_at: at, aside_reason: reason, aside_feed: feed, aside_raw: raw, aside_cause: cause, ...record}) =>
    [time(at), reason, cause ?? CAUSES[reason], feed ?? '', raw ?? record]);
  show($('#aside'), rows.length ? table(['at', 'reason', 'cause', 'feed', 'record'].map((name) => ({name})), rows, 70) : '');
  $('#more').hidden = newest.length <= listed;
}

function askAgain() {
  asked += 1;
  release($('#aside'));
  showAside().catch(() => {}); // The next poll reports it.
}

$('#aside-reason').append(...Object.keys(CAUSES).map((reason) => new Option(reason)));
for (const name of ['period', 'reason', 'feed', 'search']) bindField($(`#aside-${name}`), askAgain);
$('#more').onclick = () => {
  listed += 100;
  askAgain();
};
