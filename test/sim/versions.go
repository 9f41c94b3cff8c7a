package sim

func (w *world) judgeVersion(key string, head []byte) {
	if err := w.truth.catalog.WriteVersion().Check(head); err != nil {
		w.failf("too new: %s: %v", key, err)
	}
}
