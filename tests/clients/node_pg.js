// Run by clients/test_drivers.py, with a port, a table, its view and the time of its first window.

const assert = require('node:assert/strict');
const {Client, Query} = require('pg');

async function main(port, table, view, start) {
  const client = new Client({host: '127.0.0.1', port, user: 'millrace', database: 'millrace'});
  await client.connect();

  const ts = new Date(Date.parse(start) + 300123);
  for (const meter of [100, 101]) {
    const insert = {name: 'insert', text: `INSERT INTO ${table} VALUES ($1, $2, $3, $4, $5)`};
    assert.equal((await client.query(insert, [meter, ts, 1.5, null, {a: ['é']}])).rowCount, 1);
  }
  const {rows} = await client.query(`SELECT * FROM ${table} WHERE meter > $1`, [100]);
  assert.deepEqual(rows, [{meter: '101', ts, kw: '1.500', note: null, extra: {a: ['é']}}]);

  await assert.rejects(client.query('SELECT 1 / $1', [0]), {code: '22012'});
  assert.deepEqual((await client.query('SELECT 1 AS a; SELECT true AS b')).map((result) => result.rows), [[{a: 1}], [{b: true}]]);

  const finals = client.query(new Query(`SELECT * FROM subscribe('${view}', emit => 'final')`));
  const final = await new Promise((resolve, reject) => finals.on('row', resolve).on('error', reject));
  assert.deepEqual([final.meter, final.window_status], ['7', 'final']);
  process.exit(0);
}

main(...process.argv.slice(2));
