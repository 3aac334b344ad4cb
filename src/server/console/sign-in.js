// Signing in through the identity provider, by OpenID Connect's authorization code with PKCE.
//
// Tokens are kept for this tab only, and never appear in an address.

const PAGE = location.origin + location.pathname;
const RETRY_MILLIS = 5000;

const part = (id) => document.getElementById(id);
const load = (name) => JSON.parse(sessionStorage.getItem(name));
const store = (name, value) => (value ? sessionStorage.setItem(name, JSON.stringify(value)) : sessionStorage.removeItem(name));

const base64url = (bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes))).replaceAll('+', '-').replaceAll('/', '_').replaceAll('=', '');
const randomText = () => base64url(crypto.getRandomValues(new Uint8Array(32)));

// The node judges the token. The page only reads it.
function claimsOf(token) {
  const bytes = atob(token.split('.')[1].replaceAll('-', '+').replaceAll('_', '/'));
  return JSON.parse(new TextDecoder().decode(Uint8Array.from(bytes, (byte) => byte.charCodeAt(0))));
}

async function askNode(options) {
  const response = await fetch(new URL('v1/sign-in', PAGE), options);
  const reply = await response.json();
  if (!response.ok) throw Object.assign(new Error(reply.error.message), {isFinal: response.status < 500});
  return reply;
}

let provider = {}; // Empty if the cluster has none.
let session = load('session'); // {token, refresh, renewAt}, or {usesPassword}

async function redeem(form, nonce) {
  const {id_token: token, refresh_token: refresh} = await askNode({method: 'POST', body: new URLSearchParams(form)});
  const claims = claimsOf(token);
  if (nonce && claims.nonce !== nonce) throw new Error('The provider’s token is for another sign-in.');
  // By the token's length of life, since this machine's clock may be wrong.
  session = {token, refresh: refresh || form.refresh_token, renewAt: Date.now() + (claims.exp - claims.iat) * 750};
  store('session', session);
}

async function goToProvider() {
  provider = await askNode();
  if (!provider.issuer) return location.reload(); // Single sign-on has been turned off.
  if (provider.error) throw new Error(provider.error.message);
  const attempt = {state: randomText(), nonce: randomText(), verifier: randomText(), hash: location.hash};
  store('attempt', attempt);
  const address = new URL(provider.authorization_endpoint);
  const scope = {sub: 'openid', email: 'openid email'}[provider.user_claim] ?? 'openid profile';
  for (const [name, value] of Object.entries({
    response_type: 'code',
    client_id: provider.client_id,
    redirect_uri: PAGE,
    scope,
    state: attempt.state,
    nonce: attempt.nonce,
    code_challenge: base64url(await crypto.subtle.digest('SHA-256', new TextEncoder().encode(attempt.verifier))),
    code_challenge_method: 'S256',
    ...(load('signed out') && {prompt: 'login'}), // The provider may still remember the last user.
  })) address.searchParams.set(name, value);
  location.assign(address);
}

// `answer` is what the provider has put in the page's address.
async function comeBack(answer) {
  const attempt = load('attempt');
  store('attempt', null);
  history.replaceState(null, '', location.pathname + (attempt?.hash ?? ''));
  if (answer.get('state') !== attempt?.state || (answer.get('iss') ?? provider.issuer) !== provider.issuer) {
    throw new Error('That sign-in did not begin here.');
  }
  if (answer.has('error')) throw new Error(`The provider says: ${answer.get('error_description') ?? answer.get('error')}`);
  await redeem({code: answer.get('code'), code_verifier: attempt.verifier, redirect_uri: PAGE}, attempt.nonce);
  store('signed out', null);
}

// Shows the way in, in place of the console. Each choice loads the page anew, so this never returns.
function askToSignIn(why = '') {
  session = null;
  store('session', null);
  document.body.classList.add('signed-out');
  part('sign-in-note').textContent ||= why;
  return new Promise(() => {});
}

let renewing = null;

// If the provider is only down, the token is used for as long as it lasts.
function renew() {
  renewing ??= redeem({refresh_token: session.refresh}).catch(({isFinal}) => {
    if (session) Object.assign(session, {renewAt: Date.now() + RETRY_MILLIS}, isFinal && {refresh: ''});
  }).finally(() => { renewing = null; });
  return renewing;
}

// As fetch(), as the user who has signed in.
export async function fetchSignedIn(address, options = {}) {
  if (!provider.issuer || session?.usesPassword) return fetch(address, options);
  if (!session) return askToSignIn();
  if (session.refresh && Date.now() >= session.renewAt) renew();
  const {token} = session;
  const response = await fetch(address, {...options, headers: {...options.headers, Authorization: `Bearer ${token}`}});
  if (response.status !== 401 && response.status !== 403) return response;
  const {error, completed} = await response.clone().json();
  if (!error.code.startsWith('28')) return response;
  await renewing;
  // Only a request that was refused at the door may be sent again.
  const isRepeatable = !completed && error.message.startsWith('the token is not accepted');
  if (session && session.token !== token) return isRepeatable ? fetchSignedIn(address, options) : response;
  return askToSignIn(`You are not signed in: ${error.message}.`);
}

function startOver(next) {
  store('session', next);
  location.reload();
}

part('use-provider').onclick = () => goToProvider().catch(({message}) => { part('sign-in-note').textContent = message; });
part('use-password').onclick = () => startOver({usesPassword: true});
part('sign-out').onclick = () => {
  store('signed out', true);
  startOver(null);
};
// A link cannot carry a token.
part('metrics').onclick = async (event) => {
  if (!session?.token) return;
  event.preventDefault();
  const text = await (await fetchSignedIn(new URL('metrics', PAGE))).text();
  location.assign(URL.createObjectURL(new Blob([text], {type: 'text/plain'})));
};

// If the node does not answer, a token that is at hand must still be sent once it does.
provider = await askNode().catch(() => (session?.token ? {issuer: claimsOf(session.token).iss} : {}));
if (provider.issuer) {
  const answer = new URLSearchParams(location.search);
  if (answer.has('state')) await comeBack(answer).catch(({message}) => session ?? askToSignIn(message));
  if (!session) await askToSignIn(provider.error?.message);
  part('user').textContent = session.token ? claimsOf(session.token)[provider.user_claim ?? 'sub'] ?? '' : '';
  part('sign-out').hidden = false;
}
