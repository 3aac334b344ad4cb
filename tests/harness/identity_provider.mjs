// A real OpenID Connect provider, with routes under /test by which a test gets tokens and changes the keys.
// Its arguments are the port, the seconds that an ID token lasts, and the console's addresses.

import {constants, createHmac, createPrivateKey, createPublicKey, generateKeyPairSync, sign} from 'node:crypto';
import {createServer} from 'node:http';
import {createRequire} from 'node:module';
import {text} from 'node:stream/consumers';

const {default: Provider} = await import(createRequire(import.meta.url).resolve('oidc-provider'));
const [port, seconds, ...consoles] = process.argv.slice(2);
const issuer = `http://127.0.0.1:${port}`;
const CLIENT = 'millrace';

const pairs = new Map();
const KINDS = {ec: ['ec', {namedCurve: 'P-256'}], weak: ['rsa', {modulusLength: 1024}]};

// Through PEM, since Node.js can deadlock if it exports a generated key while it collects the generator's job.
function generate(type, options) {
  const {privateKey: pem} = generateKeyPairSync(type, {...options,
    publicKeyEncoding: {type: 'spki', format: 'pem'}, privateKeyEncoding: {type: 'pkcs8', format: 'pem'}});
  return {privateKey: createPrivateKey(pem), publicKey: createPublicKey(pem)};
}

function pair(name) {
  if (!pairs.has(name)) pairs.set(name, generate(...KINDS[name] ?? ['rsa', {modulusLength: 2048}]));
  return pairs.get(name);
}

// It signs with the first key.
function providerWith(names, grants = ['authorization_code', 'refresh_token']) {
  return new Provider(issuer, {
    clients: [{client_id: CLIENT, token_endpoint_auth_method: 'none', grant_types: grants,
      redirect_uris: consoles.length ? consoles : [`${issuer}/unused`]}],
    jwks: {keys: names.map((kid) => ({...pair(kid).privateKey.export({format: 'jwk'}), kid}))},
    cookies: {keys: ['only for tests']},
    features: {devInteractions: {enabled: false}},
    pkce: {required: () => true},
    issueRefreshToken: (_, client) => client.grantTypeAllowed('refresh_token'),
    findAccount: (_, sub) => ({accountId: sub, claims: () => ({sub})}),
    ttl: {IdToken: Number(seconds), AccessToken: 600, RefreshToken: 600, Grant: 600, Interaction: 600, Session: 600},
  });
}

let provider = providerWith(['first', 'ec', 'weak']);
let fetches = 0;

const encoded = (part) => Buffer.from(typeof part === 'string' ? part : JSON.stringify(part)).toString('base64url');

function signature(algorithm, name, input) {
  const {privateKey: key, publicKey} = pair(name);
  const hash = `sha${algorithm.slice(2)}`;
  switch (algorithm.slice(0, 2)) {
    case 'RS': return sign(hash, input, key);
    case 'PS': return sign(hash, input, {key, padding: constants.RSA_PKCS1_PSS_PADDING, saltLength: constants.RSA_PSS_SALTLEN_DIGEST});
    case 'ES': return sign(hash, input, {key, dsaEncoding: 'ieee-p1363'});
    case 'HS': return createHmac(hash, publicKey.export({type: 'spki', format: 'pem'})).update(input).digest();
    default: return Buffer.of();
  }
}

const CONTROLS = {
  async token({user, lasts}) {
    const token = new provider.IdToken({sub: user}, {client: await provider.Client.find(CLIENT)});
    token.scope = 'openid';
    return token.issue({use: 'idtoken', expiresAt: Math.floor(Date.now() / 1000) + lasts});
  },
  craft({header, claims, key}) {
    const shown = header.jwk ? {...header, jwk: pair(key).publicKey.export({format: 'jwk'})} : header;
    const input = `${encoded(shown)}.${encoded(claims)}`;
    return `${input}.${signature(header.alg, key, input).toString('base64url')}`;
  },
  publish({keys, grants}) { provider = providerWith(keys, grants); },
  fetches: () => fetches,
};

// Any name will do, without a password.
async function interact(request, response) {
  await provider.interactionDetails(request, response);
  if (request.method === 'GET') {
    response.setHeader('Content-Type', 'text/html');
    return response.end('<link rel="icon" href="data:,"><form method="post"><input name="login"></form>');
  }
  const accountId = new URLSearchParams(await text(request)).get('login');
  const grant = new provider.Grant({accountId, clientId: CLIENT});
  grant.addOIDCScope('openid');
  await provider.interactionFinished(request, response, {login: {accountId}, consent: {grantId: await grant.save()}});
}

createServer(async (request, response) => {
  const [, first, second] = request.url.split('/');
  if (first === 'test') return response.end(JSON.stringify(await CONTROLS[second](JSON.parse(await text(request))) ?? null));
  if (first === 'interaction') return interact(request, response);
  if (first === 'jwks') fetches += 1;
  provider.callback()(request, response);
}).listen(port, '127.0.0.1');
