// Run by clients/test_drivers.py, with a port, a table, its view and the time of its first window.

const assert = require('node:assert/strict');
const {DataTypes, Op, Sequelize} = require('sequelize');

async function main(port, table, view, start) {
  const database = new Sequelize(`postgres://millrace@127.0.0.1:${port}/millrace`, {logging: false, define: {timestamps: false}});
  const catalog = database.getQueryInterface();
  assert.ok((await catalog.showAllTables()).includes(table));
  const {meter, kw} = await catalog.describeTable(table);
  assert.deepEqual([meter.type, meter.primaryKey, meter.allowNull], ['BIGINT', true, false]);
  assert.deepEqual([kw.type, kw.primaryKey, kw.allowNull], ['NUMERIC', false, true]);
  const [key] = await catalog.showIndex(table);
  assert.deepEqual([key.primary, key.fields.map(({attribute}) => attribute)], [true, ['meter', 'ts']]);

  const Reading = database.define('reading', {
    meter: {type: DataTypes.BIGINT, primaryKey: true},
    ts: {type: DataTypes.DATE, primaryKey: true},
    kw: DataTypes.DECIMAL(9, 3),
  }, {tableName: table});
  await Reading.sync();
  const ts = new Date(Date.parse(start) + 300123);
  await Reading.bulkCreate([{meter: 100, ts, kw: 1.5}, {meter: 101, ts, kw: 2}], {returning: false});
  await Reading.create({meter: 102, ts, kw: 4}, {returning: false});
  assert.deepEqual(await Reading.findAll({where: {meter: 100}, raw: true}), [{meter: '100', ts, kw: '1.500'}]);
  assert.equal(await Reading.sum('kw', {where: {meter: {[Op.gt]: 100}}}), 6);

  const Feeder = database.define('feeder', {id: {type: DataTypes.INTEGER, primaryKey: true}, district: DataTypes.TEXT});
  await Feeder.sync();
  await Feeder.create({id: 1, district: 'north'}, {returning: false});
  await Feeder.update({district: 'south'}, {where: {id: 1}});
  assert.equal((await Feeder.findByPk(1)).district, 'south');
  await database.close();
}

main(...process.argv.slice(2));
