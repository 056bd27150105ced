// Reloads the resources that the current view reads, and tracks whether they are stale.

const DEFAULT_INTERVAL_MS = 5000;
const RETRY_INTERVAL_MS = 2000;
// A fleet query waits 5 s for a silent node.
const MAX_LOAD_TIME_MS = 8000;

// Has `value` once a load has succeeded, and `error` while the last one has failed.
class Resource {
  isLoading = false;
  dueTime = 0;

  constructor(load, getInterval) {
    Object.assign(this, { load, getInterval });
  }

  // An overdue value is stale too, such as after the tab was hidden.
  isStale() {
    return (
      Boolean(this.error) ||
      (this.value !== undefined && Date.now() > this.dueTime + MAX_LOAD_TIME_MS)
    );
  }

  // Calls `onChange` unless the value and the error are identical to the previous ones.
  async reload(onChange) {
    const { value: previousValue, error: previousError } = this;
    const startTime = Date.now();
    this.isLoading = true;
    try {
      Object.assign(this, { value: await this.load(), error: null, startTime, loadTime: Date.now() });
    } catch (error) {
      this.error = error;
    }
    this.dueTime = Date.now() + (this.error ? RETRY_INTERVAL_MS : this.getInterval(this.value));
    this.isLoading = false;
    if (this.value !== previousValue || this.error !== previousError) onChange();
  }
}

export class Poller {
  #resources = new Map();
  #previousResources = new Map();

  constructor(onChange) {
    this.onChange = onChange;
  }

  // Calls `render`, and then forgets the resources that it did not watch.
  trackResources(render) {
    [this.#previousResources, this.#resources] = [this.#resources, new Map()];
    render();
    this.#previousResources.clear();
  }

  // Returns the resource named `key`, and starts the first load of a new one.
  watchResource(key, load, getInterval = () => DEFAULT_INTERVAL_MS) {
    let resource = this.#resources.get(key) ?? this.#previousResources.get(key);
    if (!resource) {
      resource = new Resource(load, getInterval);
      resource.reload(this.onChange);
    }
    this.#resources.set(key, resource);
    return resource;
  }

  listResources() {
    return [...this.#resources.values()];
  }

  reloadDueResources() {
    for (const resource of this.listResources()) {
      const isDue = !resource.isLoading && Date.now() >= resource.dueTime;
      if (isDue) resource.reload(this.onChange);
    }
  }
}
