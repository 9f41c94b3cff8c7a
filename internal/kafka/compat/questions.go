package compat

// ForgetsWatermarkErrors is true of a client that gets [PairedWatermarks].
func (c *Conn) ForgetsWatermarkErrors() bool { return c.Gets(PairedWatermarks) }

// GivesUpOnSettings is true of a client that gets [RepeatDescribe].
func (c *Conn) GivesUpOnSettings() bool { return c.Gets(RepeatDescribe) }
